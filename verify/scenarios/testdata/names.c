// Preloaded into a process, this answers look-ups of names that end in ".test". The file
// $NAMES_FOLDER/NAME holds the milliseconds that the look-up takes, and then the addresses. Without
// the file, the look-up fails as it does when no name server answers.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || !strstr(name, ".test")) return real(name, service, hints, found);
  char text[4096];
  snprintf(text, sizeof text, "%s/%s", getenv("NAMES_FOLDER"), name);
  FILE *file = fopen(text, "r");
  if (!file) return EAI_AGAIN;
  int milliseconds = 0;
  struct addrinfo **end = found;
  *end = NULL;
  if (fscanf(file, "%d", &milliseconds) == 1) {
    while (fscanf(file, "%99s", text) == 1 && real(text, service, hints, end) == 0) {
      while (*end) end = &(*end)->ai_next;
    }
  }
  fclose(file);
  usleep(milliseconds * 1000);
  return *found ? 0 : EAI_AGAIN;
}
