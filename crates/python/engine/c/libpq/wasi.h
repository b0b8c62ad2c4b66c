// What libpq needs and WASI lacks.

#define USE_OPENSSL 1
#define OPENSSL_API_COMPAT 0x10002000L
#define HAVE_ASN1_STRING_GET0_DATA 1
#define HAVE_BIO_METH_NEW 1
#define HAVE_HMAC_CTX_FREE 1
#define HAVE_HMAC_CTX_NEW 1
#define HAVE_OPENSSL_INIT_SSL 1
#define HAVE_SSL_CTX_SET_CERT_CB 1
#define HAVE_X509_GET_SIGNATURE_INFO 1

#include <errno.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/un.h>

#define EHOSTDOWN 1000
// The C library names this option, and refuses it.
#undef TCP_USER_TIMEOUT

// There are no local sockets, so this is only for the compiler.
#define sockaddr_un local_address
struct local_address {
  sa_family_t sun_family;
  char sun_path[108];
};

// There are no users, and no signals.
#define geteuid() 0
#define send(socket, bytes, count, flags) send(socket, bytes, count, 0)
#define pthread_sigmask(...) 0
#define sigaddset(...) 0
#define sigemptyset(...) 0
#define sigismember(...) 0
#define sigpending(...) 0
#define sigwait(...) 0
