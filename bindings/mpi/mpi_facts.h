// Asks the program's MPI about its types and communicators, in any family of binary interfaces.
// Only ask about handles that MPI has just accepted, or it would raise the program's error again.
// Any thread.
#pragma once

#include <optional>

#include "call_number.h"

namespace laggard::mpi {

// The constants that differ between the families.
struct Interface {
  Word world = 0;            // Zero if the family is not known, or MPI has no world.
  uint8_t handle_bytes = 0;  // In C. Zero if the family is not known.
  int any_source = 0;
  Word in_place = 0;
  uint8_t place_of_source = 0;  // Among the integers of a status.
  int fortran_world = 0;
};
extern constinit Interface interface;

// The three families' MPI_COMM_WORLD, where it is a number. MPICH's is also Cray's, Intel's and
// MVAPICH's.
inline constexpr Word kMpichWorld = 0x44000000;
inline constexpr Word kStandardWorld = 0x101;

// Call it once, before the rest. `world` is zero for an unknown family.
void learn_interface(Word world, bool has_world);

// Of C. A narrow argument leaves the top of its register undefined.
inline Word handle_in(Word argument) {
  return interface.handle_bytes == sizeof(int) ? static_cast<uint32_t>(argument) : argument;
}
inline Word handle_in_list(Word list, int index) {
  return interface.handle_bytes == sizeof(int) ? pointer_at<const uint32_t>(list)[index]
                                               : pointer_at<const Word>(list)[index];
}

// A type's handle in either language, with a bit that tells which.
struct Type {
  static Type at(const Given& given, int place) {
    if (!given.is_c()) return of_fortran(given.integer(place));
    return {handle_in(given.words[place])};
  }
  // Of a list of types.
  static Type at(const Given& given, int place, int index) {
    if (!given.is_c()) return of_fortran(pointer_at<const int>(given.words[place])[index]);
    return {handle_in_list(given.words[place], index)};
  }
  static Type of_fortran(int handle) { return {kInFortran | static_cast<uint32_t>(handle)}; }

  static constexpr Word kInFortran = Word{1} << 63;
  Word key;
};
// Negative if MPI does not say.
int64_t size_of(Type type);

// C's handle of a communicator that `word` gives in that language. Zero if it cannot be had.
Word communicator_of(Word word, Language language);

struct Members {
  int size;
  int own_rank;
};
// Empty for an intercommunicator, or if MPI does not say.
std::optional<Members> members_of(Word communicator);
// Of one of those members. Negative if it is not of this world. MPI may search all ranks for it.
int world_rank_of(Word communicator, int member);

bool is_in_place(const Given& given, int place);

}  // namespace laggard::mpi
