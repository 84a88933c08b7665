#include "loaded_object.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace laggard::mpi {
namespace {

// DT_GNU_HASH is this, a Bloom filter, the buckets, and a hash for each symbol from `first_symbol`.
struct GnuHashHeader {
  uint32_t buckets;
  uint32_t first_symbol;
  uint32_t filter_words;
  uint32_t filter_shift;
};

uint32_t gnu_hash_of(const char* name) {
  uint32_t hash = 5381;
  for (; *name != '\0'; ++name) hash = hash * 33 + static_cast<uint8_t>(*name);
  return hash;
}

void* first_definition(const char* name, bool is_searching) {
  void* address = nullptr;
  void* stand_ins = nullptr;
  for_each_object([&](const LoadedObject& object) {
    void* found = is_searching && address == nullptr ? object.definition(name) : nullptr;
    if (found != nullptr) (object.is_late_stand_in() ? stand_ins : address) = found;
    is_searching = is_searching || object.is_this_library();
  });
  return address != nullptr ? address : stand_ins;
}

}  // namespace

ElfW(Xword) LoadedObject::entry(ElfW(Sxword) tag) const {
  const auto found = std::ranges::find(entries_, tag, &ElfW(Dyn)::d_tag);
  return found != entries_.end() ? found->d_un.d_val : 0;
}

// Not every loader relocates every entry.
template <typename Entry>
const Entry* LoadedObject::table(ElfW(Sxword) tag) const {
  const uintptr_t value = entry(tag);
  return pointer_at<const Entry>(value != 0 && value < base_ ? base_ + value : value);
}

LoadedObject::LoadedObject(const dl_phdr_info& info, int number)
    : number_(number),
      path_(info.dlpi_name),
      base_(info.dlpi_addr),
      segments_(info.dlpi_phdr, info.dlpi_phnum) {
  for (const ElfW(Phdr) & segment : segments_) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* first = pointer_at<const ElfW(Dyn)>(base_ + segment.p_vaddr);
    entries_ = {first,
                std::ranges::find(first, std::unreachable_sentinel, DT_NULL, &ElfW(Dyn)::d_tag)};
  }
  names_ = table<char>(DT_STRTAB);
  symbols_ = table<ElfW(Sym)>(DT_SYMTAB);
  gnu_hash_ = table<uint32_t>(DT_GNU_HASH);
}

// Those that name no symbol come first, and are most.
std::span<const ElfW(Rela)> LoadedObject::relocations(bool of_calls) const {
  return std::span(table<ElfW(Rela)>(of_calls ? DT_JMPREL : DT_RELA),
                   entry(of_calls ? DT_PLTRELSZ : DT_RELASZ) / sizeof(ElfW(Rela)))
      .subspan(of_calls ? 0 : entry(DT_RELACOUNT));
}

const char* LoadedObject::name() const {
  return entry(DT_SONAME) != 0 ? names_ + entry(DT_SONAME) : path_;
}

void LoadedObject::take_later_ones_as_late() {
  for_each_object([](const LoadedObject& object) { first_late_ = object.number_ + 1; });
}

bool LoadedObject::is_late_stand_in() const {
  const auto mentions = [&](const char* text) {
    return memmem(names_, entry(DT_STRSZ), text, std::strlen(text)) != nullptr;
  };
  return number_ >= first_late_ &&
         (definition("MPI_Init") != nullptr || definition("mpi_init_") != nullptr) &&
         !mentions("PMPI_") && !mentions("pmpi_");
}

bool LoadedObject::holds(uintptr_t address) const {
  return std::ranges::any_of(segments_, [&](const ElfW(Phdr) & segment) {
    return segment.p_type == PT_LOAD && address - (base_ + segment.p_vaddr) < segment.p_memsz;
  });
}

bool LoadedObject::is_this_library() const {
  return holds(reinterpret_cast<uintptr_t>(&gnu_hash_of));
}

bool LoadedObject::needs(const char* library) const {
  return std::ranges::any_of(entries_, [&](const ElfW(Dyn) & entry) {
    return entry.d_tag == DT_NEEDED &&
           std::strncmp(names_ + entry.d_un.d_val, library, std::strlen(library)) == 0;
  });
}

bool LoadedObject::has_note(const char* name) const {
  return std::ranges::any_of(segments_, [&](const ElfW(Phdr) & segment) {
    const uintptr_t notes = base_ + segment.p_vaddr;
    return segment.p_type == PT_NOTE && holds(notes) &&
           memmem(pointer_at<char>(notes), segment.p_memsz, name, std::strlen(name) + 1) != nullptr;
  });
}

// A hidden version is an old one that is kept for old programs.
bool LoadedObject::exports(uint32_t symbol, const char* name) const {
  constexpr ElfW(Half) kHidden = 0x8000;
  if (symbols_[symbol].st_shndx == SHN_UNDEF) return false;
  if (std::strcmp(names_ + symbols_[symbol].st_name, name) != 0) return false;
  const auto* versions = table<ElfW(Half)>(DT_VERSYM);
  return versions == nullptr || (versions[symbol] & kHidden) == 0;
}

void* LoadedObject::definition(const char* name) const {
  const auto address_of = [&](uint32_t symbol) {
    const uintptr_t address = base_ + symbols_[symbol].st_value;
    const bool is_chosen_late = ELF64_ST_TYPE(symbols_[symbol].st_info) == STT_GNU_IFUNC;
    return is_chosen_late ? pointer_at<void*(uint64_t)>(address)(0) : pointer_at<void>(address);
  };
  if (gnu_hash_ == nullptr) {
    const auto* old_hash = table<uint32_t>(DT_HASH);  // Its second word counts the symbols.
    for (uint32_t symbol = 0; old_hash != nullptr && symbol < old_hash[1]; ++symbol) {
      if (exports(symbol, name)) return address_of(symbol);
    }
    return nullptr;
  }
  const auto& header = *reinterpret_cast<const GnuHashHeader*>(gnu_hash_);
  const auto* filter = reinterpret_cast<const ElfW(Addr)*>(&header + 1);
  const auto* buckets = reinterpret_cast<const uint32_t*>(filter + header.filter_words);
  const uint32_t* hashes = buckets + header.buckets;
  for (uint32_t symbol = buckets[gnu_hash_of(name) % header.buckets]; symbol != 0; ++symbol) {
    if (exports(symbol, name)) return address_of(symbol);
    const bool ends_bucket = (hashes[symbol - header.first_symbol] & 1) != 0;
    if (ends_bucket) break;
  }
  return nullptr;
}

// The loader has made some places read-only after filling them in. Those in code stay as they are.
void LoadedObject::rebind(uintptr_t place, void* address) const {
  const auto page_of = [](uintptr_t byte) { return byte / getpagesize() * getpagesize(); };
  bool is_data = false;
  bool is_protected = false;
  for (const ElfW(Phdr) & segment : segments_) {
    const uintptr_t start = base_ + segment.p_vaddr;
    if (place - start >= segment.p_memsz) continue;
    is_data |= segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0;
    is_protected |= segment.p_type == PT_GNU_RELRO && place < page_of(start + segment.p_memsz);
  }
  auto* page = pointer_at<void>(page_of(place));
  if (!is_data || (is_protected && mprotect(page, 1, PROT_READ | PROT_WRITE) != 0)) return;
  *pointer_at<void*>(place) = address;
  if (is_protected) mprotect(page, 1, PROT_READ);
}

void LoadedObject::map_in_code() const {
  for (const ElfW(Phdr) & segment : segments_) {
    if (segment.p_type != PT_LOAD || segment.p_flags != (PF_R | PF_X)) continue;
    const auto* code = pointer_at<const volatile char>(base_ + segment.p_vaddr);
    for (size_t byte = 0; byte < segment.p_filesz; byte += getpagesize()) (void)code[byte];
  }
}

void* find_symbol(const char* name) { return first_definition(name, /*is_searching=*/true); }

void* find_next_symbol(const char* name) { return first_definition(name, /*is_searching=*/false); }

}  // namespace laggard::mpi
