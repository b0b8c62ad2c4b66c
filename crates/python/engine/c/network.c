// Keeps the network from top-level code, as the C library would leave its handle to that in the snapshot.
// It also makes a connection that is under way, has failed or has broken act as it does on Linux.

#include <errno.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>

extern int engine_is_in_call;

int __real_socket(int domain, int type, int protocol);
int __real_getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found);
int __real_getsockname(int socket, struct sockaddr *address, socklen_t *bytes);
int __real_getsockopt(int socket, int level, int option, void *value, socklen_t *bytes);
ssize_t __real_recv(int socket, void *bytes, size_t count, int flags);
ssize_t __real_send(int socket, const void *bytes, size_t count, int flags);

__attribute__((export_name("__wrap_socket"))) int __wrap_socket(int domain, int type, int protocol) {
  return engine_is_in_call ? __real_socket(domain, type, protocol) : (errno = ENETDOWN, -1);
}

__attribute__((export_name("__wrap_getaddrinfo"))) int __wrap_getaddrinfo(
    const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  return engine_is_in_call ? __real_getaddrinfo(host, service, hints, found) : (errno = ENETDOWN, EAI_SYSTEM);
}

// It is EINPROGRESS while a connection is being made. The C library learns how that has ended only in a poll.
static int error_of(int socket) {
  int error = 0;
  socklen_t bytes = sizeof error;
  __real_getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &bytes);
  if (error == EINPROGRESS && poll(&(struct pollfd){socket, POLLOUT}, 1, 0) > 0) {
    __real_getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &bytes);
  }
  return error;
}

__attribute__((export_name("__wrap_getsockopt"))) int __wrap_getsockopt(
    int socket, int level, int option, void *value, socklen_t *bytes) {
  int result = __real_getsockopt(socket, level, option, value, bytes), *error = value;
  if (!result && level == SOL_SOCKET && option == SO_ERROR && *bytes == sizeof *error && *error == EINPROGRESS) {
    if ((*error = error_of(socket)) == EINPROGRESS) *error = 0;
  }
  return result;
}

// With no connection, it gives the unspecified address. The C library would fail, or trap.
__attribute__((export_name("__wrap_getsockname"))) int __wrap_getsockname(
    int socket, struct sockaddr *address, socklen_t *bytes) {
  struct sockaddr_storage other;
  if (!getpeername(socket, (struct sockaddr *)&other, &(socklen_t){sizeof other})) {
    return __real_getsockname(socket, address, bytes);
  }
  int family;
  if (__real_getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &(socklen_t){sizeof family})) return -1;
  socklen_t whole = family == AF_INET6 ? sizeof(struct sockaddr_in6) : sizeof(struct sockaddr_in);
  memset(&other, 0, sizeof other);
  other.ss_family = family;
  memcpy(address, &other, *bytes < whole ? *bytes : whole);
  *bytes = whole;
  return 0;
}

static ssize_t naming_failures(int socket, ssize_t count) {
  // WASI does not say why a stream has failed, and after EIO libpq would take its connection to be still open.
  if (count < 0 && errno == EIO) errno = ECONNRESET;
  if (count < 0 && errno == ENOTCONN) {
    int error = error_of(socket);
    struct sockaddr_storage peer;
    int is_made = !error && !getpeername(socket, (struct sockaddr *)&peer, &(socklen_t){sizeof peer});
    errno = is_made || error == EINPROGRESS ? EAGAIN : error ? error : ENOTCONN;
  }
  return count;
}

__attribute__((export_name("__wrap_recv"))) ssize_t __wrap_recv(int socket, void *bytes, size_t count, int flags) {
  return naming_failures(socket, __real_recv(socket, bytes, count, flags));
}

__attribute__((export_name("__wrap_send"))) ssize_t __wrap_send(
    int socket, const void *bytes, size_t count, int flags) {
  return naming_failures(socket, __real_send(socket, bytes, count, flags));
}
