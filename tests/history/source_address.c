/* Preloaded into the cluster's processes. Binds each outgoing IPv4 connection to the loopback
 * address in $PAGELAYER_CRASH_POINT_DIR/source_address, so that packet filters can tell which
 * process opened a connection. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct sockaddr_in source;

__attribute__((constructor)) static void read_source_address(void) {
    const char *directory = getenv("PAGELAYER_CRASH_POINT_DIR");
    char path[4096], text[INET_ADDRSTRLEN];
    snprintf(path, sizeof path, "%s/source_address", directory ? directory : "/nonexistent");
    FILE *file = fopen(path, "r");
    if (!file) return;
    if (fgets(text, sizeof text, file) && inet_aton(text, &source.sin_addr)) source.sin_family = AF_INET;
    fclose(file);
}

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (source.sin_family == AF_INET && address.__sockaddr__->sa_family == AF_INET) {
        int is_enabled = 1;
        setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof is_enabled);
        bind(socket, (struct sockaddr *)&source, sizeof source);
    }
    return syscall(SYS_connect, socket, address.__sockaddr__, length);
}
