// Thread states for the workers of pools. All run on the one stack that there is.

#define Py_BUILD_CORE_MODULE
#include <Python.h>
#include <internal/pycore_tstate.h>

PyThreadState *engine_new_thread_state(void) {
  _PyThreadStateImpl *present = (_PyThreadStateImpl *)PyThreadState_Get();
  _PyThreadStateImpl *made = (_PyThreadStateImpl *)PyThreadState_New(present->base.interp);
  if (!made) return NULL;
  // The interpreter would take a whole stack to begin where this state is first used.
  made->c_stack_top = present->c_stack_top;
  made->c_stack_soft_limit = present->c_stack_soft_limit;
  made->c_stack_hard_limit = present->c_stack_hard_limit;
  return &made->base;
}
