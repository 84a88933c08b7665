// Reads the loader's tables of the program and its libraries. Unlike dlopen and dlsym, that runs no
// constructor, allocates nothing and leaves dlerror alone, so it is safe while the loader is at
// work. Any thread.
#pragma once

#include <link.h>

#include <span>

#include "address.h"

namespace laggard::mpi {

class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& info);

  bool holds(uintptr_t address) const;
  bool is_this_library() const;
  // Whether it was linked with a library whose name starts so.
  bool needs(const char* library) const;
  bool has_note(const char* name) const;
  // The function or variable that it exports under this name, or null.
  void* definition(const char* name) const;

  // Calls `visit(name, place)` for each symbol whose address it takes by a weak reference.
  template <typename Visit>
  void for_each_weak_reference(Visit visit) const {
    for (const ElfW(Rela) & relocation : relocations_) {
      const ElfW(Sym)& symbol = symbols_[ELF64_R_SYM(relocation.r_info)];
      if (symbol.st_shndx == SHN_UNDEF && ELF64_ST_BIND(symbol.st_info) == STB_WEAK) {
        visit(names_ + symbol.st_name, base_ + relocation.r_offset);
      }
    }
  }
  void rebind(uintptr_t place, void* address) const;

 private:
  ElfW(Xword) entry(ElfW(Sxword) tag) const;
  template <typename Entry>
  const Entry* table(ElfW(Sxword) tag) const;
  bool exports(uint32_t symbol, const char* name) const;

  uintptr_t base_;
  std::span<const ElfW(Phdr)> segments_;
  std::span<const ElfW(Dyn)> entries_;
  std::span<const ElfW(Rela)> relocations_;
  const char* names_;
  const ElfW(Sym) * symbols_;
  const uint32_t* gnu_hash_;
};

// Calls `visit` for each in the order of loading, which is also the order of searching.
template <typename Visit>
void for_each_object(Visit visit) {
  const auto take = [](dl_phdr_info* info, size_t /*size*/, void* visit) {
    (*static_cast<Visit*>(visit))(LoadedObject(*info));
    return 0;
  };
  dl_iterate_phdr(take, &visit);
}

// The first definition of `name`, and the first after this library's. Both look into libraries that
// were loaded privately too, as Python's are. Null if there is none.
void* find_symbol(const char* name);
void* find_next_symbol(const char* name);

}  // namespace laggard::mpi
