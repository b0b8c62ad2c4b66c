// Lets `_ssl.c` and `_hashopenssl.c` of CPython 3.13 compile for 3.14, whose source no stable Debian has.

#define Py_BUILD_CORE_MODULE 1
#include <Python.h>
#include <pycore_modsupport.h>

#undef _PyArg_UnpackKeywords
#define _PyArg_UnpackKeywords(args, nargs, kwargs, kwnames, parser, minpos, maxpos, minkw, buffer) \
  _PyArg_UnpackKeywords(args, nargs, kwargs, kwnames, parser, minpos, maxpos, minkw, 0, buffer)
#define _Py_HashBytes Py_HashBuffer
#define _Py_fopen_obj Py_fopen

// There is only one thread.
#include <openssl/opensslconf.h>
#define OPENSSL_THREADS

// `src/passwords.rs` has it.
#define PKCS5_PBKDF2_HMAC engine_pbkdf2
