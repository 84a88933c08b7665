#include "program.h"

#include <link.h>

#include <cstring>
#include <span>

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

void count_users(const ElfW(Dyn) * entries, ElfW(Addr) base, Findings& findings) {
  ElfW(Addr) strings = 0;
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) strings = entry->d_un.d_ptr;
  }
  if (strings < base) strings += base;  // The loader does not relocate a read-only section.
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag != DT_NEEDED) continue;
    const auto* name = reinterpret_cast<const char*>(strings + entry->d_un.d_val);
    findings.users_of_recorder += starts_with(name, "liblaggard.so");
    findings.users_of_this_library += starts_with(name, "liblaggard_mpi.so");
  }
}

int inspect_object(dl_phdr_info* object, size_t /*size*/, void* data) {
  if (std::strstr(object->dlpi_name, "/liblaggard_mpi.so") != nullptr) return 0;
  Findings& findings = *static_cast<Findings*>(data);
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const ElfW(Addr) address = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_NOTE) {
      findings.recorders +=
          has_recorders_note(reinterpret_cast<const char*>(address), segment.p_memsz);
    } else if (segment.p_type == PT_DYNAMIC) {
      count_users(reinterpret_cast<const ElfW(Dyn)*>(address), object->dlpi_addr, findings);
    }
  }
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

}  // namespace laggard::mpi
