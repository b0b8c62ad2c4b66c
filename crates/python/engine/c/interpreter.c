// Starts CPython, with the modules that the engine adds to it.

#include <Python.h>
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/rand.h>

void engine_install_heap(void);
PyObject *PyInit__torpor(void), *PyInit__ssl(void), *PyInit__hashlib(void);
PyObject *PyInit__pydantic_core(void), *PyInit_jiter(void);

// `../native.txt` names the packages.
static struct _inittab MODULES[] = {
    {"_torpor", PyInit__torpor},
    {"_ssl", PyInit__ssl},
    {"_hashlib", PyInit__hashlib},
    {"jiter.jiter", PyInit_jiter},
    {"pydantic_core._pydantic_core", PyInit__pydantic_core},
    {NULL, NULL},
};

static int random_bytes(unsigned char *out, int count) {
  for (int at = 0; at < count; at += 256) {
    if (getentropy(out + at, Py_MIN(count - at, 256))) return 0;
  }
  return 1;
}

static int is_seeded(void) { return 1; }

static int ignore_seed(const void *seed, int count, double entropy) { return 1; }

// OpenSSL's own generator has state, which a snapshot would give to every call. This one asks the host each time.
static const RAND_METHOD STATELESS = {
    .bytes = random_bytes, .pseudorand = random_bytes, .status = is_seeded, .add = ignore_seed};

static void check(PyStatus status) {
  if (PyStatus_Exception(status)) Py_ExitStatusException(status);
}

void engine_start_interpreter(void) {
  if (Py_IsInitialized()) return;
  RAND_set_rand_method(&STATELESS);
  PyPreConfig early;
  PyPreConfig_InitIsolatedConfig(&early);
  early.utf8_mode = 1;
  check(Py_PreInitialize(&early));
  engine_install_heap();
  PyImport_ExtendInittab(MODULES);

  PyConfig config;
  PyConfig_InitIsolatedConfig(&config);
  config.buffered_stdio = config.write_bytecode = 0;
  config.module_search_paths_set = 1;
  check(PyConfig_SetString(&config, &config.home, L"/usr"));
  check(PyWideStringList_Append(&config.module_search_paths, L"/usr/lib/python3.14"));
  check(Py_InitializeFromConfig(&config));
  PyConfig_Clear(&config);
}

// An import of a project's own native code ends here.
__attribute__((export_name("dlopen"))) void *dlopen(const char *path, int flags) { return NULL; }

__attribute__((export_name("dlerror"))) char *dlerror(void) { return "the engine cannot load native code"; }
