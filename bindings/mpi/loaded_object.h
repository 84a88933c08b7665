// Reads the loader's tables of the program and its libraries. Unlike dlopen and dlsym, that runs no
// constructor, allocates nothing and leaves dlerror alone, so it is safe while the loader is at
// work. Any thread.
#pragma once

#include <link.h>

#include <climits>
#include <span>

#include "address.h"

namespace laggard::mpi {

class LoadedObject {
 public:
  // `number` counts from the program, in the order of loading.
  LoadedObject(const dl_phdr_info& info, int number);
  bool operator==(const LoadedObject& other) const { return number_ == other.number_; }

  // By which others need it, or else its path.
  const char* name() const;
  bool holds(uintptr_t address) const;
  bool is_this_library() const;
  // Whether it was linked with a library whose name starts so.
  bool needs(const char* library) const;
  bool has_note(const char* name) const;
  // The function or variable that it exports under this name, or null.
  void* definition(const char* name) const;

  // Whether it came by dlopen, and has MPI's names without being an MPI or a tool in front of one.
  bool is_late_stand_in() const;
  static void take_later_ones_as_late();

  // Calls `visit(name, place, asks)` for each place that the loader fills with a symbol's address.
  // It `asks` if it expects null there when the symbol is missing.
  template <typename Visit>
  void for_each_reference(Visit visit) const {
    for (const bool is_call : {false, true}) {
      for (const ElfW(Rela) & relocation : relocations(is_call)) {
        const ElfW(Sym)& symbol = symbols_[ELF64_R_SYM(relocation.r_info)];
        visit(
            names_ + symbol.st_name, base_ + relocation.r_offset,
            !is_call && symbol.st_shndx == SHN_UNDEF && ELF64_ST_BIND(symbol.st_info) == STB_WEAK);
      }
    }
  }
  void rebind(uintptr_t place, void* address) const;
  void map_in_code() const;

 private:
  ElfW(Xword) entry(ElfW(Sxword) tag) const;
  template <typename Entry>
  const Entry* table(ElfW(Sxword) tag) const;
  std::span<const ElfW(Rela)> relocations(bool of_calls) const;
  bool exports(uint32_t symbol, const char* name) const;

  static inline int first_late_ = INT_MAX;

  int number_;
  const char* path_;
  uintptr_t base_;
  std::span<const ElfW(Phdr)> segments_;
  std::span<const ElfW(Dyn)> entries_;
  const char* names_;
  const ElfW(Sym) * symbols_;
  const uint32_t* gnu_hash_;
};

// Calls `visit` for each in the order of loading, which is also the order of searching.
template <typename Visit>
void for_each_object(Visit visit) {
  auto next = [&, number = 0](const dl_phdr_info& info) mutable {
    visit(LoadedObject(info, number++));
  };
  const auto take = [](dl_phdr_info* info, size_t /*size*/, void* data) {
    (*static_cast<decltype(next)*>(data))(*info);
    return 0;
  };
  dl_iterate_phdr(take, &next);
}

// The first definition of `name`, and the first after this library's. Both look into libraries that
// were loaded privately too, as Python's are, and take a late stand-in's last. Null if there is
// none.
void* find_symbol(const char* name);
void* find_next_symbol(const char* name);

}  // namespace laggard::mpi
