#include "next_symbol.h"

#include <dlfcn.h>
#include <link.h>

#include <cstdio>
#include <cstdlib>

namespace laggard::mpi {

extern NextSymbol first_symbol[] __asm__("__start_laggard_symbols");
extern NextSymbol end_of_symbols[] __asm__("__stop_laggard_symbols");

namespace {

const link_map* library_of(void* address) {
  Dl_info info;
  void* library = nullptr;
  dladdr1(address, &info, &library, RTLD_DL_LINKMAP);
  return static_cast<const link_map*>(library);
}

const link_map* self() { return library_of(reinterpret_cast<void*>(&library_of)); }

// Libraries are chained in the order of loading, so a private one comes after this one.
void* find_in_private_libraries(const char* name) {
  for (const link_map* library = self()->l_next; library != nullptr; library = library->l_next) {
    void* handle = dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD);
    if (handle == nullptr) continue;
    void* address = dlsym(handle, name);
    // The handle stays open, so that the address stays good.
    if (address != nullptr && !is_in_this_library(address)) return address;
    dlclose(handle);
  }
  return nullptr;
}

}  // namespace

void* find_symbol(const char* name) {
  void* address = dlsym(RTLD_DEFAULT, name);
  return address != nullptr ? address : find_in_private_libraries(name);
}

void* find_next_symbol(const char* name) {
  void* address = dlsym(RTLD_NEXT, name);
  return address != nullptr ? address : find_in_private_libraries(name);
}

bool is_in_this_library(void* address) { return library_of(address) == self(); }

void NextSymbol::find_all(const NextSymbol& known) {
  const bool is_private = dlsym(RTLD_NEXT, known.name_) == nullptr;
  void* library =
      is_private ? dlopen(library_of(known.address_)->l_name, RTLD_LAZY | RTLD_NOLOAD) : RTLD_NEXT;
  for (NextSymbol* symbol = first_symbol; symbol != end_of_symbols; ++symbol) {
    void* address = dlsym(library, symbol->name_);
    if (address != nullptr && !(is_private && is_in_this_library(address))) {
      symbol->address_ = address;
    }
  }
  dlerror();  // The program must not find our failures there.
}

void* NextSymbol::find() const {
  if (void* address = find_next_symbol(name_)) return address;
  // The loader would have ended the program too, had this library not defined the name.
  std::fprintf(stderr, "laggard: no shared MPI library after liblaggard_mpi defines %s\n", name_);
  std::_Exit(127);
}

}  // namespace laggard::mpi
