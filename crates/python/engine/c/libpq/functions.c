// The functions of libpq, by name. The build lists them in `functions.h`.

#include <libpq-fe.h>
#include <stdbool.h>
#include <string.h>

// These need a terminal.
#define PQprint NULL
#define PQdisplayTuples NULL
#define PQprintTuples NULL
// The header has it as a macro.
#undef PQfreeNotify
#define PQfreeNotify PQfreemem

void *engine_function_of_libpq(const char *wanted) {
  static const struct {
    const char *name;
    void *function;
  } ALL[] = {
#define FUNCTION(name) {#name, name},
#include "functions.h"
  };
  for (size_t at = 0; at < sizeof ALL / sizeof *ALL; at++) {
    if (!strcmp(ALL[at].name, wanted)) return ALL[at].function;
  }
  return NULL;
}

// There are no users.
bool pg_get_user_name(unsigned user, char *name, size_t bytes) {
  strlcpy(name, "there is no local user: name the database's user", bytes);
  return false;
}

bool pg_get_user_home_dir(unsigned user, char *folder, size_t bytes) { return false; }
