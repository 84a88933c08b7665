#include "next_symbol.h"

#include <cstdio>
#include <cstdlib>

#include "choice.h"

namespace laggard::mpi {

extern NextSymbol first_symbol[] __asm__("__start_laggard_symbols");
extern NextSymbol end_of_symbols[] __asm__("__stop_laggard_symbols");

std::span<NextSymbol> NextSymbol::all() { return {first_symbol, end_of_symbols}; }

void NextSymbol::find_all() {
  make_choice_final();
  for (NextSymbol& symbol : all()) {
    symbol.address_ = find_next_symbol(symbol.name_);
  }
}

void NextSymbol::renew_all() {
  for (NextSymbol& symbol : all()) {
    if (symbol.is_found()) symbol.address_ = find_next_symbol(symbol.name_);
  }
}

void* NextSymbol::find() const {
  if (void* address = find_next_symbol(name_)) return address;
  // The system may have refused to hide it, or MPI may have been unloaded. The call fails, and the
  // program goes on.
  constexpr int kErrOther = 16;
  if (find_next_symbol("MPI_Init") == nullptr)
    return reinterpret_cast<void*>(+[] { return kErrOther; });
  // The loader would have ended the program too, had this library not defined the name.
  std::fprintf(stderr, "laggard: no shared MPI library after liblaggard_mpi defines %s\n", name_);
  std::_Exit(127);
}

}  // namespace laggard::mpi
