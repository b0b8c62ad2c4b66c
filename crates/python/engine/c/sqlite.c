// Gives SQLite random bytes with no state, and lets it read the files of the archives, which it cannot lock.

#include <sqlite3.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// The most that `getentropy` gives at once.
#define RANDOM_BYTES_MAX 256

static sqlite3_vfs *with_locks, *without_locks;

// `libraries.sh` takes out SQLite's own, whose state a snapshot would give to every call.
void sqlite3_randomness(int count, void *out) {
  for (int at = 0; out && at < count; at += RANDOM_BYTES_MAX) {
    if (getentropy((char *)out + at, count - at < RANDOM_BYTES_MAX ? count - at : RANDOM_BYTES_MAX)) abort();
  }
}

static bool is_archived(const char *path) { return path && *path && strncmp(path, "/tmp/", strlen("/tmp/")); }

// SQLite does not look for the log or the journal of an immutable file, which may have the newest rows.
static bool is_whole(sqlite3_filename path) {
  return access(sqlite3_filename_wal(path), F_OK) && access(sqlite3_filename_journal(path), F_OK);
}

static int immutable(sqlite3_file *file) { return SQLITE_IOCAP_IMMUTABLE; }

static int open_file(sqlite3_vfs *_, sqlite3_filename path, sqlite3_file *file, int flags, int *got) {
  sqlite3_vfs *system = is_archived(path) ? without_locks : with_locks;
  int result = system->xOpen(system, path, file, flags, got);
  if (result == SQLITE_OK && is_archived(path) && flags & SQLITE_OPEN_MAIN_DB && is_whole(path)) {
    static sqlite3_io_methods methods;
    methods = *file->pMethods;
    methods.xDeviceCharacteristics = immutable;
    file->pMethods = &methods;
  }
  return result;
}

// Only in this mode can SQLite read a log with no shared memory.
static int begin_connection(sqlite3 *connection, char **error, const void *_) {
  const char *path = sqlite3_db_filename(connection, "main");
  if (!is_archived(path) || is_whole(path)) return SQLITE_OK;
  return sqlite3_exec(connection, "PRAGMA main.locking_mode = EXCLUSIVE", NULL, NULL, error);
}

// SQLite calls it as it starts.
int engine_start_sqlite(const char *_) {
  static sqlite3_vfs own;
  with_locks = sqlite3_vfs_find(NULL);
  without_locks = sqlite3_vfs_find("unix-none");
  own = *with_locks;
  own.zName = "torpor";
  own.xOpen = open_file;
  sqlite3_vfs_register(&own, true);
  return sqlite3_auto_extension((void (*)(void))begin_connection);
}
