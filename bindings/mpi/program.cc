#include "program.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "address.h"
#include "next_symbol.h"

namespace laggard::mpi {
namespace {

struct Findings {
  int recorders = 0;
  int users_of_recorder = 0;
  int users_of_this_library = 0;
};

bool starts_with(const char* text, const char* start) {
  return std::strncmp(text, start, std::strlen(start)) == 0;
}

// Each copy of the recorder carries an ELF note, whose name follows its header.
bool has_recorders_note(const char* notes, size_t bytes) {
  constexpr char kName[] = "laggard";
  return memmem(notes, bytes, kName, sizeof kName) != nullptr;
}

std::span<const ElfW(Phdr)> segments_of(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

// Calls `visit` with the value of each entry of the dynamic section that has this tag.
template <typename Visit>
void for_each_entry(const dl_phdr_info& object, ElfW(Sxword) tag, Visit visit) {
  for (const ElfW(Phdr) & segment : segments_of(object)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = pointer_at<const ElfW(Dyn)>(object.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == tag) visit(entry->d_un.d_val);
    }
  }
}

template <typename Entry>
const Entry* table_of(const dl_phdr_info& object, ElfW(Sxword) tag) {
  ElfW(Addr) address = 0;
  // The loader does not relocate a dynamic section that is read-only.
  for_each_entry(object, tag, [&](ElfW(Addr) value) {
    address = value < object.dlpi_addr ? object.dlpi_addr + value : value;
  });
  return pointer_at<const Entry>(address);
}

void clear_reference(const dl_phdr_info& object, void** reference) {
  const auto page_of = [](ElfW(Addr) address) { return address / getpagesize() * getpagesize(); };
  const auto address = reinterpret_cast<ElfW(Addr)>(reference);
  const bool read_only = std::ranges::any_of(segments_of(object), [&](const ElfW(Phdr) & segment) {
    const ElfW(Addr) start = object.dlpi_addr + segment.p_vaddr;
    return segment.p_type == PT_GNU_RELRO && address >= start &&
           address < page_of(start + segment.p_memsz);
  });
  auto* page = pointer_at<void>(page_of(address));
  if (read_only && mprotect(page, 1, PROT_READ | PROT_WRITE) != 0) return;
  *reference = nullptr;
  if (read_only) mprotect(page, 1, PROT_READ);
}

void hide_from_object(const dl_phdr_info& object) {
  const auto* names = table_of<char>(object, DT_STRTAB);
  const auto* symbols = table_of<ElfW(Sym)>(object, DT_SYMTAB);
  for_each_entry(object, DT_RELASZ, [&](size_t bytes) {
    for (const ElfW(Rela) & relocation :
         std::span(table_of<ElfW(Rela)>(object, DT_RELA), bytes / sizeof(ElfW(Rela)))) {
      const ElfW(Sym)& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      if (symbol.st_shndx != SHN_UNDEF || ELF64_ST_BIND(symbol.st_info) != STB_WEAK) continue;
      const char* name = names + symbol.st_name;
      auto** reference = pointer_at<void*>(object.dlpi_addr + relocation.r_offset);
      if (starts_with(name, "MPI_") && is_in_this_library(*reference) &&
          find_next_symbol(name) == nullptr) {
        clear_reference(object, reference);
      }
    }
  });
}

int inspect_object(dl_phdr_info* object, size_t /*size*/, void* data) {
  if (std::strstr(object->dlpi_name, "/liblaggard_mpi.so") != nullptr) return 0;
  Findings& findings = *static_cast<Findings*>(data);
  for (const ElfW(Phdr) & segment : segments_of(*object)) {
    const auto* bytes = pointer_at<const char>(object->dlpi_addr + segment.p_vaddr);
    findings.recorders += segment.p_type == PT_NOTE && has_recorders_note(bytes, segment.p_memsz);
  }
  for_each_entry(*object, DT_NEEDED, [&](size_t offset) {
    const char* name = table_of<char>(*object, DT_STRTAB) + offset;
    findings.users_of_recorder += starts_with(name, "liblaggard.so");
    findings.users_of_this_library += starts_with(name, "liblaggard_mpi.so");
  });
  return 0;
}

}  // namespace

Program inspect_program() {
  Findings findings;
  dl_iterate_phdr(inspect_object, &findings);
  if (findings.recorders > 1) return Program::kHasPrivateRecorder;
  return findings.users_of_recorder > 0 && findings.users_of_this_library == 0
             ? Program::kSetsUpRecorder
             : Program::kLeavesSetUpToUs;
}

// Nothing may be looked up while the loader's list is being walked, so it takes one object at a
// time.
void hide_calls_that_mpi_lacks() {
  struct Cursor {
    int to_skip;
    dl_phdr_info object;
  };
  const auto take = [](dl_phdr_info* object, size_t /*size*/, void* data) {
    Cursor& cursor = *static_cast<Cursor*>(data);
    cursor.object = *object;
    return static_cast<int>(cursor.to_skip-- == 0);
  };
  for (int index = 0;; ++index) {
    Cursor cursor{index, {}};
    if (dl_iterate_phdr(take, &cursor) == 0) return;
    hide_from_object(cursor.object);
  }
}

}  // namespace laggard::mpi
