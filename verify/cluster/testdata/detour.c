// Preloaded, this sends a process's IPv4 connections to port P to the port $DETOUR_P instead, if that is set.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *target, socklen_t length) {
    struct sockaddr_in relay;
    if (target->sa_family == AF_INET) {
        relay = *(const struct sockaddr_in *)target;
        char name[16];
        snprintf(name, sizeof name, "DETOUR_%d", ntohs(relay.sin_port));
        const char *port = getenv(name);
        if (port) {
            relay.sin_port = htons(atoi(port));
            target = (struct sockaddr *)&relay;
        }
    }
    return syscall(SYS_connect, socket, target, length);
}
