// Addresses come as numbers from the loader, from registers and from untyped arguments.
#pragma once

#include <cstdint>

namespace laggard::mpi {

template <typename Type>
Type* pointer_at(uintptr_t address) {
  return reinterpret_cast<Type*>(address);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace laggard::mpi
