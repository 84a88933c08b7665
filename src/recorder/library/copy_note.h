// Each copy of the recorder carries an ELF note. By it the MPI and Kokkos libraries find a copy
// that is linked into the program, whose symbols the loader does not know.
#pragma once

#include <elf.h>

#include <cstdint>
#include <cstring>

namespace laggard {

// Where the calls of that name go from the copy's own program or library. Null for a name that it
// does not know, and for all if it may be unloaded.
using FindCall = void*(const char* name);

// An int32_t follows this: the distance from itself to the copy's FindCall. The type is the version
// of the copy's ring, since a tool reads the open piece there.
struct CopyNote {
  Elf64_Nhdr header = {.n_namesz = 8, .n_descsz = sizeof(int32_t), .n_type = 3};
  char name[8] = "laggard";
};

inline FindCall* find_call_after(const char* notes_end) {
  int32_t distance = 0;
  std::memcpy(&distance, notes_end, sizeof distance);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<FindCall*>(reinterpret_cast<uintptr_t>(notes_end) + distance);
}

}  // namespace laggard
