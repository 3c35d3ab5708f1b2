// Preloaded into a node, this slows its disk for as long as the file $SLOW_DISK_WHILE exists. The
// file holds three numbers: the milliseconds that each read and each sync take, and the KiB per
// second that all reads and writes share (0 for no cap). It uses seccomp, so that it also catches
// the calls that bypass libc.

#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct call {
  __u64 id;
  double until;
};

static int listener;
static sem_t listening;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void resume(__u64 id) {
  struct seccomp_notif_resp response = {.id = id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

static void *hold(void *argument) {
  struct call *call = argument;
  // A real disk takes no CPU while a call waits, so this seldom looks whether the slowness has ended.
  for (double left; (left = call->until - now()) > 0 && access(getenv("SLOW_DISK_WHILE"), F_OK) == 0;) {
    usleep(1 + 1e6 * (left < 0.05 ? left : 0.05));
  }
  resume(call->id);
  free(call);
  return NULL;
}

static void *supervise(void *unused) {
  double busy_until = 0;
  for (sem_wait(&listening);;) {
    struct seccomp_notif request = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) continue;
    double read_ms = 0, sync_ms = 0, kib_per_second = 0, until = now();
    FILE *settings = fopen(getenv("SLOW_DISK_WHILE"), "r");
    if (settings) {
      if (fscanf(settings, "%lf %lf %lf", &read_ms, &sync_ms, &kib_per_second) != 3) abort();
      fclose(settings);
    }
    int is_read = request.data.nr == SYS_pread64, is_sync = !is_read && request.data.nr != SYS_pwrite64;
    if (!is_sync && kib_per_second > 0) {
      until = (busy_until > until ? busy_until : until) + request.data.args[2] / 1024.0 / kib_per_second;
    }
    if (!is_sync) busy_until = until;
    until += (is_read * read_ms + is_sync * sync_ms) / 1000;
    if (until <= now()) {
      resume(request.id);
      continue;
    }
    pthread_t thread;
    struct call *call = malloc(sizeof *call);
    *call = (struct call){request.id, until};
    if (pthread_create(&thread, NULL, hold, call) != 0) abort();
    pthread_detach(thread);
  }
  return unused;
}

#define NOTIFY_OF(call) \
  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)

__attribute__((constructor)) static void install(void) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      NOTIFY_OF(SYS_pread64), NOTIFY_OF(SYS_pwrite64), NOTIFY_OF(SYS_fsync), NOTIFY_OF(SYS_fdatasync),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  // The supervisor starts first, so that the filter does not apply to it.
  pthread_t thread;
  sem_init(&listening, 0, 0);
  pthread_create(&thread, NULL, supervise, NULL);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
  if (listener < 0) {
    perror("slow_disk.c: seccomp");
    exit(1);
  }
  sem_post(&listening);
}
