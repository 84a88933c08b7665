#include "recorder/library/own_places.h"

#include <link.h>
#include <pthread.h>
#include <sys/auxv.h>

#include <ctime>
#include <span>
#include <utility>

// What the compiler calls to divide TickRate's numbers.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" unsigned __int128 __udivti3(unsigned __int128, unsigned __int128);

namespace laggard {

constinit Places publishing_places;
constinit Places clock_places;

namespace {

// Linkers put what the loader fills in, such as the addresses of other libraries' calls, around a
// file's dynamic section. This adds that for the file which holds `address`.
void add_linkage(Places& places, uintptr_t address) {
  std::pair wanted(&places, address);
  const auto visit = [](dl_phdr_info* file, size_t /*size*/, void* context) {
    constexpr size_t kBytesBefore = 256;
    constexpr size_t kBytes = 1536;
    const auto [list, inside] = *static_cast<std::pair<Places*, uintptr_t>*>(context);
    uintptr_t dynamic = 0;
    bool holds = false;
    for (const ElfW(Phdr) & segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
      const uintptr_t begin = file->dlpi_addr + segment.p_vaddr;
      holds |= segment.p_type == PT_LOAD && inside - begin < segment.p_memsz;
      if (segment.p_type == PT_DYNAMIC) dynamic = begin;
    }
    if (holds && dynamic != 0) list->add(dynamic - kBytesBefore, kBytes);
    return holds ? 1 : 0;
  };
  dl_iterate_phdr(visit, &wanted);
}

}  // namespace

// The C library asks the loader's data for the kernel's clock: see vdso(7).
Places list_clock_places() {
  Places places;
  places.add_function(clock_gettime);
  add_linkage(places, reinterpret_cast<uintptr_t>(clock_gettime));
  add_linkage(places, getauxval(AT_BASE));
  places.add(getauxval(AT_SYSINFO_EHDR), kPageBytes);
  return places;
}

CallsPlaces list_own_places(const void* tools_data) {
  CallsPlaces own;
  own.timing.add(__start_laggard_recording, __stop_laggard_recording);
  add_linkage(own.timing, reinterpret_cast<uintptr_t>(&publishing_places));
  add_linkage(own.timing, reinterpret_cast<uintptr_t>(tools_data));

  own.publishing.add(&publishing_places, sizeof publishing_places);
  own.publishing.add_function(__udivti3);
  list_checksum(own.publishing);
  own.publishing.add(__start_laggard_publishing, __stop_laggard_publishing);

  own.naming.add(__start_laggard_naming, __stop_laggard_naming);
  own.naming.add_function(pthread_mutex_trylock);
  own.naming.add_function(pthread_mutex_unlock);
  return own;
}

}  // namespace laggard
