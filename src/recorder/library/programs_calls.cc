#include "recorder/library/programs_calls.h"

#include <link.h>

#include <span>

#include "recorder/library/copy_note.h"

namespace laggard {

constinit ProgramsCalls programs_calls;

#ifndef LAGGARD_STATIC
namespace {

// The program is the first object.
int find_in_program(dl_phdr_info* program, size_t /*size*/, void* /*unused*/) {
  constexpr CopyNote kNote;
  for (const ElfW(Phdr) & segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* const notes = reinterpret_cast<const char*>(program->dlpi_addr + segment.p_vaddr);
    const void* const note = memmem(notes, segment.p_memsz, &kNote, sizeof kNote);
    if (note == nullptr) continue;
    FindCall* const find = find_call_after(static_cast<const char*>(note) + sizeof kNote);
#define LAGGARD_FIND(name) \
  programs_calls.name = reinterpret_cast<decltype(&laggard_##name)>(find("laggard_" #name));
    LAGGARD_PROCESS_CALLS(LAGGARD_FIND)
  }
  return 1;
}

[[gnu::constructor]] void find_programs_calls() { dl_iterate_phdr(find_in_program, nullptr); }

}  // namespace
#endif

}  // namespace laggard
