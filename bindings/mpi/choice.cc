#include "choice.h"

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <utility>

namespace laggard::mpi {
namespace {

// The libraries' names are copied, since they may be unloaded. The chosen one comes first.
constexpr size_t kMostMpis = 8;
using Name = char[256];
constinit Name mpis[kMostMpis] = {};
constinit std::atomic<size_t> mpi_count = 0;
constinit std::atomic<bool> is_final = false;

bool is_called(const LoadedObject& object, const Name& name) {
  return std::strncmp(object.name(), name, sizeof name - 1) == 0;
}

// The MPI itself, or its bindings for Fortran, or a tool.
bool is_of_another_mpi(const LoadedObject& object) {
  const auto leads_to = [&](const Name& mpi) {
    return is_called(object, mpi) || object.needs(mpi);
  };
  return object.is_late() && mpi_count > 1 && !leads_to(mpis[0]) &&
         std::any_of(mpis + 1, mpis + mpi_count, leads_to);
}

void* first_definition(SymbolName name, bool is_searching) {
  void* address = nullptr;
  for_each_object([&](const LoadedObject& object) {
    void* found = is_searching && address == nullptr ? object.definition(name) : nullptr;
    if (found != nullptr && !object.is_late_stand_in() && !is_of_another_mpi(object))
      address = found;
    is_searching = is_searching || object.is_this_library();
  });
  return address;
}

}  // namespace

// Some tools have PMPI_Init too.
void review_choice() {
  if (!is_final) mpi_count = 0;
  for_each_object([](const LoadedObject& object) {
    const auto is_it = [&](const Name& mpi) { return is_called(object, mpi); };
    if (object.is_this_library() || object.definition("PMPI_Comm_rank") == nullptr ||
        mpi_count == kMostMpis || std::any_of(mpis, mpis + mpi_count, is_it)) {
      return;
    }
    std::snprintf(mpis[mpi_count], sizeof(Name), "%s", object.name());
    ++mpi_count;
  });
}

bool choose_rival() {
  if (is_final.exchange(true)) return false;
  std::swap(mpis[0], mpis[1]);
  return true;
}

void make_choice_final() { is_final = true; }

void* rivals_definition(const char* name) {
  void* address = nullptr;
  for_each_object([&](const LoadedObject& object) {
    if (mpi_count > 1 && is_called(object, mpis[1])) address = object.definition(name);
  });
  return address;
}

void* find_symbol(const char* name) { return first_definition(name, /*is_searching=*/true); }

void* find_next_symbol(const char* name) { return first_definition(name, /*is_searching=*/false); }

}  // namespace laggard::mpi
