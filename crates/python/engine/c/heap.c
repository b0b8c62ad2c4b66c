// The interpreter's heap, made for snapshots.
//
// A snapshot is *frozen*: its objects are immortal and its free blocks are forgotten. So later code that
// only reads them writes to no old page, and allocates from new ones. Until a call begins, freed memory is
// zeroed, so that an image holds no garbage.

#include <Python.h>
#include <malloc.h>

#define STEP_BYTES 8
#define CLASSES 65
#define CHUNK_BYTES (32 << 10)
// Its class, and the number of freezes before it was allocated. It lies just before its block.
typedef struct {
  uint16_t class, age;
} Header;
#define SMALL_BYTES_MAX ((CLASSES - 1) * STEP_BYTES - sizeof(Header))
// The class of a block from `malloc`, which starts so many bytes into that one's.
#define LARGE 0
#define LARGE_OFFSET 16

static struct {
  void *free[CLASSES];
  // The rest of the newest chunk.
  char *next, *end;
  uint16_t age;
} heap;
// `src/phase.rs` sets it.
int engine_is_in_call;

void __real_free(void *block);
void *__real_realloc(void *block, size_t bytes);

__attribute__((export_name("__wrap_free"))) void __wrap_free(void *block) {
  if (block && !engine_is_in_call) explicit_bzero(block, malloc_usable_size(block));
  __real_free(block);
}

__attribute__((export_name("__wrap_realloc"))) void *__wrap_realloc(void *block, size_t bytes) {
  if (!block || engine_is_in_call) return __real_realloc(block, bytes);
  size_t old = malloc_usable_size(block);
  if (bytes <= old && bytes >= old / 2) return block;
  void *moved = malloc(bytes);
  if (moved) {
    memcpy(moved, block, Py_MIN(old, bytes));
    __wrap_free(block);
  }
  return moved;
}

static inline Header *header_of(void *block) { return (Header *)block - 1; }

static inline size_t room_of(size_t class) { return class * STEP_BYTES - sizeof(Header); }

static void *large(char *whole) {
  if (!whole) return NULL;
  *header_of(whole + LARGE_OFFSET) = (Header){LARGE, 0};
  return whole + LARGE_OFFSET;
}

static __attribute__((noinline)) int add_chunk(void) {
  char *chunk = malloc(CHUNK_BYTES);
  if (!chunk) return 0;
  heap.next = chunk + STEP_BYTES;
  heap.end = chunk + CHUNK_BYTES;
  return 1;
}

// The interpreter asks for no more than PY_SSIZE_T_MAX, so no sum here overflows.
static void *allocate(void *_, size_t bytes) {
  if (bytes > SMALL_BYTES_MAX) return large(malloc(bytes + LARGE_OFFSET));
  size_t class = (bytes + sizeof(Header) + STEP_BYTES - 1) / STEP_BYTES;
  void *block = heap.free[class];
  if (block) {
    heap.free[class] = *(void **)block;
    return block;
  }
  if ((size_t)(heap.end - heap.next) < class * STEP_BYTES && !add_chunk()) return NULL;
  block = heap.next;
  heap.next += class * STEP_BYTES;
  *header_of(block) = (Header){class, heap.age};
  return block;
}

static void *allocate_zeroed(void *_, size_t count, size_t each) {
  size_t bytes = count * each;
  if (bytes > SMALL_BYTES_MAX) return large(calloc(1, bytes + LARGE_OFFSET));
  void *block = allocate(NULL, bytes);
  return block ? memset(block, 0, bytes) : NULL;
}

static void release(void *_, void *block) {
  if (!block) return;
  Header header = *header_of(block);
  if (header.class == LARGE) return __wrap_free((char *)block - LARGE_OFFSET);
  if (header.age != heap.age) return;
  if (!engine_is_in_call) memset(block, 0, room_of(header.class));
  *(void **)block = heap.free[header.class];
  heap.free[header.class] = block;
}

static void *resize(void *_, void *block, size_t bytes) {
  if (!block) return allocate(NULL, bytes);
  size_t class = header_of(block)->class;
  if (class == LARGE && bytes > SMALL_BYTES_MAX) {
    return large(__wrap_realloc((char *)block - LARGE_OFFSET, bytes + LARGE_OFFSET));
  }
  size_t room = class == LARGE ? malloc_usable_size((char *)block - LARGE_OFFSET) - LARGE_OFFSET : room_of(class);
  if (class != LARGE && bytes <= room && 4 * bytes >= 3 * room) return block;
  void *moved = allocate(NULL, bytes);
  if (moved) {
    memcpy(moved, block, Py_MIN(room, bytes));
    release(NULL, block);
  }
  return moved;
}

void engine_install_heap(void) {
  PyMemAllocatorEx allocator = {NULL, allocate, allocate_zeroed, resize, release};
  PyMem_SetAllocator(PYMEM_DOMAIN_MEM, &allocator);
  PyMem_SetAllocator(PYMEM_DOMAIN_OBJ, &allocator);
}

static int visit(PyObject *object, void *_);

static void visit_parts(PyObject *object) {
  if (PyCode_Check(object)) {
    PyCodeObject *code = (PyCodeObject *)object;
    PyObject *parts[] = {code->co_consts,          code->co_names,    code->co_exceptiontable,
                         code->co_localsplusnames, code->co_filename, code->co_localspluskinds,
                         code->co_name,            code->co_qualname, code->co_linetable};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(parts); at++) visit(parts[at], NULL);
    return;
  }
  // A dictionary does not show the collector its keys if all are text.
  PyObject *key;
  for (Py_ssize_t at = 0; PyDict_Check(object) && PyDict_Next(object, &at, &key, NULL);) visit(key, NULL);
  if (PyObject_IS_GC(object)) Py_TYPE(object)->tp_traverse(object, visit, NULL);
}

// Code may wait for an object's end, through `__del__` or a weak reference.
static int is_watched(PyObject *object) {
  PyTypeObject *type = Py_TYPE(object);
  if (PyType_Check(object) || PyFunction_Check(object) || !PyObject_IS_GC(object)) return 0;
  Py_ssize_t offset = type->tp_weaklistoffset;
  return type->tp_finalize || (offset && *(PyObject **)((char *)object + offset));
}

static void immortalize(PyObject *object) {
  if (!_Py_IsImmortal(object) && !is_watched(object)) object->ob_refcnt = _Py_IMMORTAL_INITIAL_REFCNT;
}

// The collector's list has all that it tracks.
static int visit(PyObject *object, void *_) {
  if (!object || _Py_IsImmortal(object) || PyObject_GC_IsTracked(object)) return 0;
  // A long chain of tuples stays mortal at its end.
  if (Py_EnterRecursiveCall("")) return PyErr_Clear(), 0;
  immortalize(object);
  visit_parts(object);
  Py_LeaveRecursiveCall();
  return 0;
}

void engine_immortalize(PyObject *tracked) {
  for (Py_ssize_t at = 0; at < PyList_GET_SIZE(tracked); at++) {
    immortalize(PyList_GET_ITEM(tracked, at));
    visit_parts(PyList_GET_ITEM(tracked, at));
  }
}

void engine_forget_free_blocks(void) {
  for (size_t class = 1; class < CLASSES; class++) {
    for (void *block; (block = heap.free[class]);) {
      heap.free[class] = *(void **)block;
      memset(header_of(block), 0, class * STEP_BYTES);
    }
  }
  heap.age++;
}
