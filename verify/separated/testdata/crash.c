// Preloaded into a node, this kills it at one step of a compaction, once the file $CRASH_ONCE exists.
// $CRASH_AT is "before" or "after" the new file gets its final name, or "retiring": after the next
// file of values is given up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static __thread int has_replaced;

static void crash_if_at(const char *step) {
  if (strcmp(getenv("CRASH_AT"), step) == 0 && unlink(getenv("CRASH_ONCE")) == 0) {
    kill(getpid(), SIGKILL);
  }
}

int rename(const char *from, const char *to) {
  int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
  int is_replacing = strstr(from, "-partial.") && strstr(to, ".values");
  if (is_replacing) crash_if_at("before");
  int result = real(from, to);
  if (is_replacing) crash_if_at("after");
  if (has_replaced && strstr(from, ".values") && strstr(to, ".spare")) crash_if_at("retiring");
  has_replaced = is_replacing;
  return result;
}
