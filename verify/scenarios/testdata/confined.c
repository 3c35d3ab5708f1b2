// Preloaded into a node, this stands in for a container's limits, which the folder $CONFINED holds.
// The kernel refuses new threads while its file no-threads exists, and memory.max is the limit on memory.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int has(const char *name, char *path) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("CONFINED"), name);
    return access(path, F_OK) == 0;
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    char path[PATH_MAX];
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    return has("no-threads", path) ? EAGAIN : real(thread, attributes, run, argument);
}

int open64(const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    char path[PATH_MAX];
    int is_limit = !strcmp(name, "/sys/fs/cgroup/memory.max") || !strcmp(name, "/sys/fs/cgroup/memory/memory.limit_in_bytes");
    __typeof__(open64) *real = dlsym(RTLD_NEXT, "open64");
    return real(is_limit && has("memory.max", path) ? path : name, flags, mode);
}
