#include "path_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "laggard/tool.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/process.h"
#include "recorder/library/warm_up.h"

namespace laggard::mpi {
namespace {

constexpr size_t kBytes = sizeof(paths::PathFile);

// The rings come first: path files leave them at least half of the file system.
bool has_room(const char* folder) {
  struct statvfs room {};
  return statvfs(folder, &room) == 0 &&
         (room.f_bavail >= room.f_blocks / 2 || room.f_bavail * room.f_frsize >= 1024 * kBytes);
}

// Takes the memory now, or a full tmpfs would show as SIGBUS later.
void* map_whole(int file) {
  if (posix_fallocate(file, 0, kBytes) != 0) return nullptr;
  void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

void* map_elsewhere(int stand_in) {
  const auto file = static_cast<int>(syscall(SYS_memfd_create, "paths", MFD_CLOEXEC));
  const paths::PathFilePlace place{paths::kPathFileMagic, this_process(), file};
  const bool is_noted = file >= 0 && ftruncate(stand_in, 0) == 0 &&
                        write(stand_in, &place, sizeof place) == sizeof place;
  void* memory = is_noted ? map_whole(file) : nullptr;
  if (memory == nullptr && file >= 0) close(file);
  return memory;
}

// Completes the name.
void* map_new_file(const char* folder, char* path) {
  rlimit limit{};  // Passing it would raise SIGXFSZ.
  if (*folder == '\0' || getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < kBytes)
    return nullptr;
  mkdir(folder, S_IRWXU);
  const Descriptor file(mkostemp(path, O_CLOEXEC));
  if (!file.is_open()) return nullptr;
  void* memory = has_room(folder) ? map_whole(file.get()) : nullptr;
  if (memory == nullptr) memory = map_elsewhere(file.get());
  if (memory == nullptr) unlink(path);
  return memory;
}

}  // namespace

void* map_unnamed(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

bool OwnPathFile::create(const char* folder) {
  const ClockSource source =
      laggard_counts_cycles() != 0 ? ClockSource::kCycleCounter : ClockSource::kMonotonic;
  const Clock& clock = clock_.emplace(source);
  std::snprintf(path_, sizeof path_, "%s/%s", folder, paths::kPathFileTemplate);
  void* memory = map_new_file(folder, path_);
  // Without the file nothing gets a name, but work is still told from waiting.
  is_shared_ = memory != nullptr;
  if (!is_shared_) memory = map_unnamed(kBytes);
  if (memory == nullptr) return false;

  std::strncpy(name_, std::strrchr(path_, '/') + 1, sizeof name_ - 1);
  save_maps();
  contents_ = static_cast<paths::PathFile*>(memory);
  contents_->process = this_process();
  contents_->thread = static_cast<int32_t>(syscall(SYS_gettid));
  contents_->opened_ns = clock_ns(CLOCK_MONOTONIC);
  contents_->ran_before_ns = clock_ns(CLOCK_THREAD_CPUTIME_ID);
  contents_->clock = source;
  rate_ = clock.usual_rate(clock.read_both());
  contents_->ns_per_tick = rate_.ns_a_tick();
  contents_->magic = paths::kPathFileMagic;
  return true;
}

[[gnu::flatten]] LAGGARD_NAMES int OwnPathFile::try_region(uint32_t meter, bool is_wait) const {
  char name[paths::kPathFileNameBytes + sizeof "?255"] = {paths::kMeterMark};
  std::to_chars(std::copy_n(name_, paths::kPathFileNameBytes, name + 1), name + sizeof name, meter);
  return laggard_try_region(name, is_wait ? LAGGARD_WAIT : LAGGARD_WORK);
}

void OwnPathFile::save_maps() const {
  if (!is_shared_) return;
  char path[sizeof path_ + sizeof paths::kMapsSuffix];
  std::snprintf(path, sizeof path, "%s%s", path_, paths::kMapsSuffix);
  const Descriptor maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  const Descriptor copy(
      open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  char text[4096];
  for (ssize_t bytes = 0; (bytes = read(maps.get(), text, sizeof text)) > 0;) {
    if (write(copy.get(), text, bytes) != bytes) return;
  }
}

}  // namespace laggard::mpi
