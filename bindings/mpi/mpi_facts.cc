#include "mpi_facts.h"

#include <algorithm>

#include "choice.h"
#include "loaded_object.h"
#include "next_symbol.h"
#include "timing_code.h"

namespace laggard::mpi {

LAGGARD_READS constinit Interface interface;

namespace {

LAGGARD_NEXT_SYMBOL(type_size, "PMPI_Type_size_x");
LAGGARD_NEXT_SYMBOL(fortran_type_size, "pmpi_type_size_x_");
LAGGARD_NEXT_SYMBOL(from_fortran, "PMPI_Comm_f2c");
LAGGARD_NEXT_SYMBOL(from_integer, "PMPI_Comm_fromint");
LAGGARD_NEXT_SYMBOL(test_inter, "PMPI_Comm_test_inter");
LAGGARD_NEXT_SYMBOL(comm_rank, "PMPI_Comm_rank");
LAGGARD_NEXT_SYMBOL(comm_size, "PMPI_Comm_size");
LAGGARD_NEXT_SYMBOL(comm_group, "PMPI_Comm_group");
LAGGARD_NEXT_SYMBOL(translate_ranks, "PMPI_Group_translate_ranks");
LAGGARD_NEXT_SYMBOL(group_free, "PMPI_Group_free");

// Fortran's MPI_IN_PLACE is a variable, and its address counts. MPICH's older bindings note that
// address in a pointer when they are first called.
constinit const void* fortran_in_place = nullptr;
constinit const Word* noted_in_place = nullptr;

}  // namespace

void learn_interface(Word world, bool has_world) {
  if (world == kMpichWorld) {
    interface = {.handle_bytes = sizeof(int),
                 .any_source = -2,
                 .in_place = ~Word{0},
                 .place_of_source = 2,
                 .fortran_world = kMpichWorld};
  } else if (world != 0) {
    interface = {.handle_bytes = sizeof(Word),
                 .any_source = -1,
                 .in_place = 1,
                 .fortran_world = world == kStandardWorld ? static_cast<int>(world) : 0};
  }
  if (has_world) interface.world = world;
  fortran_in_place = find_symbol("mpi_fortran_in_place_");
  if (fortran_in_place == nullptr) fortran_in_place = find_symbol("MPIR_F08_MPI_IN_PLACE");
  noted_in_place = static_cast<const Word*>(find_symbol("MPIR_F_MPI_IN_PLACE"));
}

int64_t size_of(Type type) {
  int64_t bytes = -1;
  if ((type.key & Type::kInFortran) == 0) {
    if (type_size.is_found()) type_size(type.key, &bytes);
  } else if (int handle = static_cast<int>(type.key), error = 0; fortran_type_size.is_found()) {
    fortran_type_size(&handle, &bytes, &error);
  }
  return bytes;
}

Word communicator_of(Word word, Language language) {
  if (interface.handle_bytes == 0) return 0;
  if (language == Language::kC) return handle_in(word);
  const int handle = *pointer_at<const int>(word);
  if (interface.handle_bytes == sizeof(int)) return static_cast<uint32_t>(handle);
  if (handle == interface.fortran_world && interface.world != 0) return interface.world;
  const NextSymbol& convert = from_fortran.is_found() ? from_fortran : from_integer;
  return convert.is_found() ? convert.call_found<Word>(handle) : 0;
}

std::optional<Members> members_of(Word communicator) {
  int is_inter = 1;
  if (communicator != 0 && test_inter.is_found()) test_inter(communicator, &is_inter);
  Members members{};
  if (is_inter != 0 || comm_size(communicator, &members.size) != 0 ||
      comm_rank(communicator, &members.own_rank) != 0)
    return std::nullopt;
  return members;
}

int world_rank_of(Word communicator, int member) {
  Word group = 0, world = 0;
  int rank = -1;
  if (interface.world == 0 || comm_group(communicator, &group) != 0) return rank;
  if (comm_group(interface.world, &world) == 0) {
    translate_ranks(group, 1, &member, world, &rank);
    group_free(&world);
  }
  group_free(&group);
  return rank;
}

bool is_in_place(const Given& given, int place) {
  const Word word = given.words[place];
  if (given.is_c()) return word == interface.in_place;
  const Word buffer = given.binding.describes_buffers ? *pointer_at<const Word>(word) : word;
  return buffer != 0 && (buffer == reinterpret_cast<Word>(fortran_in_place) ||
                         (noted_in_place != nullptr && buffer == *noted_in_place));
}

}  // namespace laggard::mpi
