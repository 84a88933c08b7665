// A program asks by a weak reference whether it has MPI, or whether its MPI has some call. This
// library defines them all. So before any code of an object runs, those of its references are
// cleared that no library behind this one could answer. The thread that loads the object.
#include <cerrno>
#include <cstring>

#include "loaded_object.h"

namespace laggard::mpi {
namespace {

void hide_calls_that_mpi_lacks(const LoadedObject& self, const LoadedObject& object) {
  object.for_each_weak_reference([&](const char* name, uintptr_t place) {
    const bool is_mpis = std::strcmp(name, "__gmon_start__") != 0;
    if (is_mpis && self.holds(*pointer_at<uintptr_t>(place)) && find_next_symbol(name) == nullptr) {
      object.rebind(place, nullptr);
    }
  });
}

// In the object that holds `address`, or in all if that is zero.
void hide_calls_that_mpi_lacks(uintptr_t address) {
  const int programs_errno = errno;
  for_each_object([&](const LoadedObject& self) {
    if (!self.is_this_library()) return;
    for_each_object([&](const LoadedObject& object) {
      if (address == 0 || object.holds(address)) hide_calls_that_mpi_lacks(self, object);
    });
  });
  errno = programs_errno;
}

// For a program that was built for gprof, and so has the next function itself.
[[gnu::constructor]] void hide_at_start() { hide_calls_that_mpi_lacks(0); }

}  // namespace

// Every object calls this, if it exists, before its own constructors: at the start, and in dlopen.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void __gmon_start__() {
  hide_calls_that_mpi_lacks(reinterpret_cast<uintptr_t>(__builtin_return_address(0)));
}

}  // namespace laggard::mpi
