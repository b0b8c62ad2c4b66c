// Keeps the network from top-level code, as the C library would leave its handle to that in the snapshot.

#include <errno.h>
#include <netdb.h>
#include <sys/socket.h>

extern int engine_is_in_call;

int __real_socket(int domain, int type, int protocol);
int __real_getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found);

__attribute__((export_name("__wrap_socket"))) int __wrap_socket(int domain, int type, int protocol) {
  return engine_is_in_call ? __real_socket(domain, type, protocol) : (errno = ENETDOWN, -1);
}

__attribute__((export_name("__wrap_getaddrinfo"))) int __wrap_getaddrinfo(
    const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  return engine_is_in_call ? __real_getaddrinfo(host, service, hints, found) : (errno = ENETDOWN, EAI_SYSTEM);
}
