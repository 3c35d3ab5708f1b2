// Preloaded into every blindlog process of these tests. A fixture's addresses are in its log, and
// its certificates and history have dates, so the process is given other ports and another clock.
//
//   SHIM_PORT_SHIFT  is added to the fixtures' three ports
//   SHIM_CLOCK_SHIFT is added to the wall clock, in seconds
//   SHIM_KILL_AT     kills the process just before this one of its changes to the disk
//   SHIM_BUFFERED    turns direct writes off, since a loop device keeps them without a sync
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { FIRST_PORT = 7001, LAST_PORT = 7003 };
static long port_shift, clock_shift, changes_left, buffered;

static long number(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

__attribute__((constructor)) static void init(void) {
  port_shift = number("SHIM_PORT_SHIFT");
  clock_shift = number("SHIM_CLOCK_SHIFT");
  changes_left = number("SHIM_KILL_AT");
  buffered = number("SHIM_BUFFERED");
}

#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += clock_shift;
  return result;
}

#define SHIFTED(name)                                                         \
  int name(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {               \
    REAL(name);                                                               \
    if (to.__sockaddr__->sa_family != AF_INET) return real(fd, to, length);   \
    struct sockaddr_in address = *to.__sockaddr_in__;                         \
    int port = ntohs(address.sin_port);                                       \
    if (FIRST_PORT <= port && port <= LAST_PORT) port += port_shift;          \
    address.sin_port = htons(port);                                           \
    return real(fd, &address, length);                                        \
  }
SHIFTED(bind)
SHIFTED(connect)

static void count_change(void) {
  if (__atomic_sub_fetch(&changes_left, 1, __ATOMIC_RELAXED) == 0) raise(SIGKILL);
}

#define CHANGE(name, parameters, ...) \
  int name parameters { REAL(name); count_change(); return real(__VA_ARGS__); }
CHANGE(fsync, (int fd), fd)
CHANGE(fdatasync, (int fd), fd)
CHANGE(ftruncate64, (int fd, off64_t length), fd, length)
CHANGE(rename, (const char *from, const char *to), from, to)
CHANGE(renameat, (int in, const char *from, int into, const char *to), in, from, into, to)
CHANGE(unlink, (const char *path), path)
CHANGE(unlinkat, (int in, const char *path, int flags), in, path, flags)

static void before_writing(int fd) {
  count_change();
  int flags = buffered ? fcntl(fd, F_GETFL) : 0;
  if (flags > 0 && flags & O_DIRECT) fcntl(fd, F_SETFL, flags & ~O_DIRECT);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
  REAL(pwrite64);
  before_writing(fd);
  return real(fd, bytes, length, at);
}
