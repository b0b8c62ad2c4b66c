// Seeks in the files of `/tmp`, whose position is the engine's. The C library's own goes wrong once reads and writes mix.

#include <errno.h>
#include <stdint.h>
#include <sys/stat.h>
#include <unistd.h>

uint64_t *engine_take_position(void);
off_t __real_lseek(int file, off_t offset, int origin);

__attribute__((export_name("__wrap_lseek"))) off_t __wrap_lseek(int file, off_t offset, int origin) {
  // Only the library knows which handle a number has, and `fstat` makes it tell.
  struct stat status;
  engine_take_position();
  uint64_t *position = fstat(file, &status) ? NULL : engine_take_position();
  if (!position) return __real_lseek(file, offset, origin);
  off_t start = origin == SEEK_SET ? 0 : origin == SEEK_CUR ? *position : origin == SEEK_END ? status.st_size : -1;
  if (start < 0 || __builtin_add_overflow(start, offset, &offset) || offset < 0) return errno = EINVAL, -1;
  return *position = offset;
}

__attribute__((export_name("__wrap___wasilibc_tell"))) off_t __wrap___wasilibc_tell(int file) {
  return __wrap_lseek(file, 0, SEEK_CUR);
}
