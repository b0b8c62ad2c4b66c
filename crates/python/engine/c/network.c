// Keeps the network from top-level code, as the C library would leave its handle to that in the snapshot.
// It also gives a broken connection the error that it has on Linux.

#include <errno.h>
#include <netdb.h>
#include <sys/socket.h>

extern int engine_is_in_call;

int __real_socket(int domain, int type, int protocol);
int __real_getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found);
ssize_t __real_recv(int socket, void *bytes, size_t count, int flags);
ssize_t __real_send(int socket, const void *bytes, size_t count, int flags);

__attribute__((export_name("__wrap_socket"))) int __wrap_socket(int domain, int type, int protocol) {
  return engine_is_in_call ? __real_socket(domain, type, protocol) : (errno = ENETDOWN, -1);
}

__attribute__((export_name("__wrap_getaddrinfo"))) int __wrap_getaddrinfo(
    const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  return engine_is_in_call ? __real_getaddrinfo(host, service, hints, found) : (errno = ENETDOWN, EAI_SYSTEM);
}

// WASI does not say why a stream has failed, and after EIO libpq would take its connection to be still open.
static ssize_t naming_resets(ssize_t count) {
  if (count < 0 && errno == EIO) errno = ECONNRESET;
  return count;
}

__attribute__((export_name("__wrap_recv"))) ssize_t __wrap_recv(int socket, void *bytes, size_t count, int flags) {
  return naming_resets(__real_recv(socket, bytes, count, flags));
}

__attribute__((export_name("__wrap_send"))) ssize_t __wrap_send(
    int socket, const void *bytes, size_t count, int flags) {
  return naming_resets(__real_send(socket, bytes, count, flags));
}
