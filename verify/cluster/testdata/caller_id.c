// Preloaded, this makes every IPv4 connection that a process opens come from $CALLER_ADDRESS.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *target, socklen_t length) {
    if (target->sa_family == AF_INET) {
        struct sockaddr_in source = {.sin_family = AF_INET, .sin_addr = {inet_addr(getenv("CALLER_ADDRESS"))}};
        if (bind(socket, (struct sockaddr *)&source, sizeof source) != 0) {
            return -1;
        }
    }
    return syscall(SYS_connect, socket, target, length);
}
