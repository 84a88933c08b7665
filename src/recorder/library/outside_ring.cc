#include "recorder/library/outside_ring.h"

#include <fcntl.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <cerrno>
#include <cinttypes>
#include <ctime>

#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"

namespace laggard {
namespace {

using Text = std::array<char, 48>;

Text link_name(uint32_t rank) {
  Text name{};
  std::snprintf(name.data(), name.size(), "%u%s", rank, kOutsideSuffix);
  return name;
}

// Numbers are used again, and each IPC namespace has its own. So the time of its making is there
// too.
Text link_text(int number, const shmid_ds& status) {
  Text text{};
  std::snprintf(text.data(), text.size(), "%d %" PRId64, number, int64_t{status.shm_ctime});
  return text;
}

// Negative if the link names none that is there.
int find(int folder, uint32_t rank, shmid_ds& status) {
  Text text{};
  int number = -1;
  const bool is_there =
      readlinkat(folder, link_name(rank).data(), text.data(), text.size() - 1) > 0 &&
      std::sscanf(text.data(), "%d", &number) == 1 && shmctl(number, IPC_STAT, &status) == 0;
  return is_there && link_text(number, status) == text ? number : -1;
}

char* attach(int number, int flags) {
  void* const memory = shmat(number, nullptr, flags);
  return reinterpret_cast<intptr_t>(memory) == -1 ? nullptr : static_cast<char*>(memory);
}

bool is_ring(int number) {
  const char* const memory = attach(number, SHM_RDONLY);
  const bool has_magic =
      memory != nullptr && std::memcmp(memory, &kRingMagic, sizeof kRingMagic) == 0;
  if (memory != nullptr) shmdt(memory);
  return has_magic;
}

}  // namespace

OutsideRing make_outside_ring(int folder, uint32_t rank, size_t bytes) {
  const int number = shmget(IPC_PRIVATE, bytes, IPC_CREAT | SHM_NORESERVE | S_IRUSR | S_IWUSR);
  if (number < 0) return {};
  char* const memory = attach(number, 0);
  if (shmid_ds status{};
      memory != nullptr && shmctl(number, IPC_STAT, &status) == 0 &&
      symlinkat(link_text(number, status).data(), folder, link_name(rank).data()) == 0)
    return {memory, bytes};
  const int reason = errno;
  if (memory != nullptr) shmdt(memory);
  shmctl(number, IPC_RMID, nullptr);
  errno = reason;
  return {};
}

bool has_outside_ring(int folder, uint32_t rank) {
  char first = 0;
  return readlinkat(folder, link_name(rank).data(), &first, 1) > 0;
}

OutsideRing map_outside_ring(int folder, uint32_t rank) {
  shmid_ds status{};
  const int number = find(folder, rank, status);
  char* const memory = number < 0 ? nullptr : attach(number, 0);
  return {memory, memory != nullptr ? status.shm_segsz : 0};
}

void free_outside_ring(int folder, uint32_t rank) {
  shmid_ds status{};
  if (const int number = find(folder, rank, status); number >= 0) shmctl(number, IPC_RMID, nullptr);
  unlinkat(folder, link_name(rank).data(), 0);
}

void free_abandoned_outside_rings(int64_t seconds) {
  shm_info all{};
  const int last_place = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&all));
  for (int place = 0; place <= last_place; ++place) {
    shmid_ds status{};
    const int number = shmctl(place, SHM_STAT, &status);
    if (number >= 0 && status.shm_perm.uid == geteuid() && status.shm_nattch == 0 &&
        std::time(nullptr) - status.shm_dtime >= seconds && is_ring(number))
      shmctl(number, IPC_RMID, nullptr);
  }
}

bool read_from_ring(int folder, uint32_t rank, size_t offset, void* bytes, size_t size) {
  const Descriptor file(openat(folder, ring_file_name(rank).data(), O_RDONLY | O_CLOEXEC));
  if (pread(file.get(), bytes, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size))
    return true;
  const OutsideRing ring = map_outside_ring(folder, rank);
  if (ring.memory == nullptr) return false;
  const bool is_set_up = std::memcmp(ring.memory, &kRingMagic, sizeof kRingMagic) == 0;
  std::memcpy(bytes, ring.memory + offset, size);
  shmdt(ring.memory);
  return is_set_up;
}

}  // namespace laggard
