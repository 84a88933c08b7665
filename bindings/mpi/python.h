// The few calls of Python's C interface that the sampler needs, which are alike from 3.8 on. They
// are looked up in the program, so that this library needs no Python. A thread that holds Python's
// lock.
#pragma once

#include <dlfcn.h>
#include <sys/types.h>

#include <utility>

namespace laggard::mpi {

struct Python {
  // A PyMethodDef.
  struct Method {
    static constexpr int kNoArguments = 4;

    const char* name;
    void* (*function)(void* self, void* arguments);
    int flags = kNoArguments;
    const char* documentation = nullptr;
  };

  // False if the program holds no Python.
  bool find() {
    const auto bind = []<typename Function>(Function*& function, const char* name) {
      function = reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
      return function != nullptr;
    };
    return bind(is_initialized, "Py_IsInitialized") && bind(version, "Py_GetVersion") &&
           bind(this_thread, "PyGILState_GetThisThreadState") && bind(lock, "PyGILState_Ensure") &&
           bind(unlock, "PyGILState_Release") && bind(leave, "PyEval_SaveThread") &&
           bind(come_back, "PyEval_RestoreThread") && bind(this_frame, "PyEval_GetFrame") &&
           bind(import, "PyImport_ImportModule") && bind(of_sys, "PySys_GetObject") &&
           bind(new_function, "PyCFunction_NewEx") && bind(call, "PyObject_CallFunction") &&
           bind(attribute, "PyObject_GetAttrString") && bind(next_item, "PyDict_Next") &&
           bind(as_text, "PyUnicode_AsUTF8") && bind(as_unsigned, "PyLong_AsUnsignedLong") &&
           bind(as_double, "PyFloat_AsDouble") && bind(code_line, "PyCode_Addr2Line") &&
           bind(keep, "Py_IncRef") && bind(drop, "Py_DecRef") && bind(clear_error, "PyErr_Clear");
  }

  int (*is_initialized)();
  const char* (*version)();
  void* (*this_thread)();
  int (*lock)();
  void (*unlock)(int);
  void* (*leave)();
  void (*come_back)(void* state);
  void* (*this_frame)();
  void* (*import)(const char* name);
  void* (*of_sys)(const char* name);
  void* (*new_function)(Method* method, void* self, void* module);
  void* (*call)(void* function, const char* format, ...);
  void* (*attribute)(void* object, const char* name);
  int (*next_item)(void* dictionary, ssize_t* place, void** key, void** value);
  const char* (*as_text)(void* object);
  unsigned long (*as_unsigned)(void* object);
  double (*as_double)(void* object);
  int (*code_line)(void* code, int instruction);
  void (*keep)(void* object);
  void (*drop)(void* object);
  void (*clear_error)();
};

inline constinit Python python{};

// Owns a reference. What fails gives an empty object or text, and leaves no error behind.
class PythonObject {
 public:
  explicit PythonObject(void* object) : object_(object) {
    if (object_ == nullptr) python.clear_error();
  }
  PythonObject(const PythonObject&) = delete;
  PythonObject& operator=(PythonObject&& other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~PythonObject() { python.drop(object_); }

  static PythonObject borrow(void* object) {
    python.keep(object);
    return PythonObject(object);
  }
  PythonObject copy() const { return borrow(object_); }

  explicit operator bool() const { return object_ != nullptr; }
  void* get() const { return object_; }

  PythonObject operator[](const char* name) const {
    return PythonObject(object_ != nullptr ? python.attribute(object_, name) : nullptr);
  }

  // It lasts as long as this object.
  const char* text() const {
    const char* text = object_ != nullptr ? python.as_text(object_) : nullptr;
    if (text == nullptr) python.clear_error();
    return text != nullptr ? text : "";
  }

 private:
  void* object_;
};

}  // namespace laggard::mpi
