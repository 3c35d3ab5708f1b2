// Preloaded into a node, this fails its syncs for as long as the file $FAIL_SYNCS_WHILE exists.

#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int fd) {
  if (access(getenv("FAIL_SYNCS_WHILE"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(call, fd);
}

int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
