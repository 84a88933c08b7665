// The loader binds every reference to MPI to this library, since it defines all calls and comes
// first. That is wrong for two kinds, which are mended before any code of their object runs. The
// thread that loads the object.
#include <cerrno>
#include <cstring>

#include "loaded_object.h"

namespace laggard::mpi {
namespace {

// A program asks by a weak reference whether it has MPI, or whether its MPI has some call.
void hide_calls_that_mpi_lacks(const LoadedObject& self, const LoadedObject& object) {
  object.for_each_reference([&](const char* name, uintptr_t place, bool asks) {
    if (asks && self.holds(*pointer_at<uintptr_t>(place)) &&
        std::strcmp(name, "__gmon_start__") != 0 && find_next_symbol(name) == nullptr) {
      object.rebind(place, nullptr);
    }
  });
}

// Under Python, one module may use MPI, and another a serial stand-in for it, as MUMPS has.
void keep_with_stand_in(const LoadedObject& self, const LoadedObject& object) {
  for_each_object([&](const LoadedObject& library) {
    if (!library.is_late_stand_in() || !(library == object || object.needs(library.name()))) return;
    object.for_each_reference([&](const char* name, uintptr_t place, bool /*asks*/) {
      void* address = library.definition(name);
      if (address != nullptr && self.definition(name) != nullptr) object.rebind(place, address);
    });
  });
}

// In the object that holds `address`, or in all if that is zero.
void mend_references(uintptr_t address) {
  const int programs_errno = errno;
  for_each_object([&](const LoadedObject& self) {
    if (!self.is_this_library()) return;
    for_each_object([&](const LoadedObject& object) {
      if (address != 0 && !object.holds(address)) return;
      keep_with_stand_in(self, object);
      hide_calls_that_mpi_lacks(self, object);
    });
  });
  errno = programs_errno;
}

[[gnu::constructor]] void mend_at_start() {
  mend_references(0);  // A program that was built for gprof has the next function itself.
  LoadedObject::take_later_ones_as_late();
}

}  // namespace

// Every object calls this, if it exists, before its own constructors: at the start, and in dlopen.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void __gmon_start__() {
  mend_references(reinterpret_cast<uintptr_t>(__builtin_return_address(0)));
}

}  // namespace laggard::mpi
