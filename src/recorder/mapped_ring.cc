#include "recorder/mapped_ring.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <functional>
#include <optional>
#include <utility>

#include "model/error.h"
#include "recorder/library/clock.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/outside_ring.h"
#include "recorder/library/ring_lock.h"
#include "recorder/piece_reader.h"
#include "recorder/process_handles.h"
#include "recorder/process_numbers.h"

namespace laggard {

namespace {

class UnreadableRing final : public Ring {
 public:
  UnreadableRing(const IndexEntry& entry, Lack why) {
    status_.rank = entry.rank;
    status_.ranks = entry.ranks;
    status_.state = ProcessState::kEnded;
    status_.unreadable = why;
  }

  RingStatus status() override { return status_; }
  void follow(const Schedule& /*schedule*/, int64_t /*run_clock_ns*/) override {}
  uint64_t released() override { return released_; }
  void read(uint64_t /*first*/, uint64_t /*end*/, std::string& /*rows*/) override {}
  void release(uint64_t step) override { released_ = std::max(released_, step); }

 private:
  RingStatus status_;
  uint64_t released_ = 0;
};

class KernelProbe final : public ProcessProbe {
 public:
  // The process's monotonic clock is `ahead_ns` ahead of ours.
  KernelProbe(const ProcessId& process, int64_t ahead_ns, std::shared_ptr<ProcessHandles> handles,
              std::function<bool()> has_left_its_ring)
      : process_(process),
        has_left_its_ring_(std::move(has_left_its_ring)),
        handles_(std::move(handles)),
        ahead_ns_(ahead_ns),
        is_visible_(process.pid > 0 && process.pid_namespace == this_process().pid_namespace) {}

  int64_t now_ns() override { return clock_ns(CLOCK_MONOTONIC) + ahead_ns_; }

  bool has_ended(int64_t within_ns) override {
    if (ended_) return true;
    const int64_t now = now_ns();
    if (alive_ns_ != 0 && now - alive_ns_ < within_ns) return false;
    if (alive_ns_ == 0 && is_visible_) place_ = handles_->add(process_.pid);
    // At first /proc must say that the number is still this process's.
    if (alive_ns_ == 0 || !place_) {
      ended_ = is_visible_ ? laggard::has_ended(process_) : has_left_its_ring_();
      if (!ended_) alive_ns_ = now;
    } else if (const auto ns = handles_->alive_ns(*place_, now - ahead_ns_)) {
      alive_ns_ = std::max(alive_ns_, *ns + ahead_ns_);
    } else {
      ended_ = true;
      const int64_t last_ns = handles_->last_moment_ns(*place_);
      has_timed_ = last_ns != 0;
      if (has_timed_) alive_ns_ = std::max(alive_ns_, last_ns + ahead_ns_);
    }
    return ended_;
  }

  int64_t alive_ns() override { return alive_ns_; }
  void time_its_end() override {
    if (place_ && !std::exchange(is_timed_, true)) handles_->time_end(*place_);
  }
  bool has_timed_its_end() override { return has_timed_; }
  // /proc tells it until the parent has asked, and a handle from then on.
  std::optional<bool> has_failed() override {
    if (has_failed_ || !is_visible_) return has_failed_;
    if (is_seen_to_have_failed(process_)) return has_failed_ = true;
    // Unless it was found alive, the handle may be of another process with its number.
    const auto status = place_ && alive_ns_ != 0 ? handles_->wait_status(*place_) : std::nullopt;
    if (status) has_failed_ = *status != 0;
    return has_failed_;
  }
  void await_other_watcher(const std::function<bool()>& has_told) override {
    handles_->await_other_watcher(has_told);
  }
  int64_t pid() override { return is_visible_ ? process_.pid : 0; }

 private:
  ProcessId process_;
  std::function<bool()> has_left_its_ring_;
  std::shared_ptr<ProcessHandles> handles_;
  std::optional<size_t> place_;  // Among them.
  int64_t ahead_ns_;
  bool is_visible_;
  int64_t alive_ns_ = 0;
  bool ended_ = false;
  bool is_timed_ = false;
  bool has_timed_ = false;
  std::optional<bool> has_failed_;
};

// See time_namespaces(7). `process` is a name in /proc.
int64_t monotonic_offset_ns(const std::string& process) {
  std::string clock;
  int64_t seconds = 0, ns = 0;
  std::ifstream("/proc/" + process + "/timens_offsets") >> clock >> seconds >> ns;
  return seconds * 1'000'000'000 + ns;
}

bool has_our_clock(RingHeader* ring, const RingShape& shape) {
  static const uint64_t own_identity = monotonic_clock_identity();
  return labels_of(ring, shape).clock_identity == own_identity;
}

// Only the calendar relates our clock to that of a process that we cannot see, as on another host.
int64_t clock_ahead_ns(RingHeader* ring, const RingShape& shape) {
  if (has_our_clock(ring, shape)) return 0;
  if (shape.process.pid_namespace == this_process().pid_namespace && !has_ended(shape.process)) {
    return monotonic_offset_ns(std::to_string(shape.process.pid)) - monotonic_offset_ns("self");
  }
  PieceReader pieces(ring, shape);
  pieces.refresh();
  return clock_ns(CLOCK_REALTIME) - clock_ns(CLOCK_MONOTONIC) - pieces.unix_ahead_ns();
}

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_PATH | O_CLOEXEC));
}

// The ranks that have a file with that ending.
std::vector<uint32_t> ranks_with(const std::filesystem::path& folder, const char* suffix) {
  std::vector<uint32_t> ranks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (uint32_t rank = 0; entry->path().extension() == suffix &&
                           std::sscanf(entry->path().filename().c_str(), "%u", &rank) == 1)
      ranks.push_back(rank);
  }
  return ranks;
}

struct Mapping {
  std::shared_ptr<RingHeader> ring{};
  RingShape shape{};
  Lack lack = Lack::kNone;
};

std::shared_ptr<RingHeader> owned(void* memory, size_t bytes) {
  return {static_cast<RingHeader*>(memory), [bytes](RingHeader* ring) { munmap(ring, bytes); }};
}

Mapping map_file(const std::filesystem::path& path, const IndexEntry& entry) {
  const Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!file.is_open() && (errno == EMFILE || errno == ENFILE || errno == ENOMEM)) {
    throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
  }
  struct stat status {};
  RingShape shape{};
  if (fstat(file.get(), &status) != 0 || pread(file.get(), &shape, sizeof shape, 0) < 0) shape = {};
  const auto bytes = static_cast<size_t>(status.st_size);
  if (const Lack why = check_shape(shape, entry, bytes); why != Lack::kNone) return {.lack = why};

  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    throw Error("cannot map {}: {} (each ring counts toward vm.max_map_count)", path.string(),
                std::strerror(errno));
  }
  return {owned(memory, bytes), shape};
}

Mapping map_outside(const Descriptor& folder, const IndexEntry& entry) {
  const OutsideRing outside = map_outside_ring(folder.get(), entry.rank);
  if (outside.memory == nullptr) return {.lack = Lack::kNoRing};
  std::shared_ptr<RingHeader> ring = owned(outside.memory, outside.bytes);
  const RingShape shape = ring->shape;
  return {std::move(ring), shape, check_shape(shape, entry, outside.bytes)};
}

}  // namespace

Lack check_shape(const RingShape& shape, const IndexEntry& entry, size_t file_bytes) {
  constexpr uint64_t kAllButTheVersion = UINT64_MAX >> 8;
  if (shape.magic != kRingMagic) {
    const bool is_ring = ((shape.magic ^ kRingMagic) & kAllButTheVersion) == 0;
    return is_ring ? Lack::kOtherVersion : Lack::kDamaged;
  }
  const bool is_sound = shape.rank == entry.rank && shape.ranks == entry.ranks &&
                        shape.max_regions <= kMaxRowValues &&
                        shape.table_offset >= RingOffsets(shape.max_regions).counted_before &&
                        shape.table_offset <= shape.pieces_offset &&
                        shape.ring_bytes >= sizeof(PieceHeader) &&
                        ring_file_bytes(shape) == file_bytes;
  return is_sound ? Lack::kNone : Lack::kDamaged;
}

std::unique_ptr<Ring> map_unlisted_ring(const std::filesystem::path& folder,
                                        const IndexEntry& entry, ProcessProbes& probes) {
  if (std::error_code none; exists(folder / ring_file_name(entry.rank).data(), none))
    return map_ring(folder, entry, probes);
  return std::make_unique<UnreadableRing>(entry, Lack::kNoRing);
}

std::unique_ptr<Ring> map_ring(const std::filesystem::path& folder, const IndexEntry& entry,
                               ProcessProbes& probes) {
  const std::filesystem::path path = folder / ring_file_name(entry.rank).data();
  Mapping mapping = map_file(path, entry);
  if (mapping.lack == Lack::kDamaged) {
    if (const Descriptor links = open_folder(folder); has_outside_ring(links.get(), entry.rank))
      mapping = map_outside(links, entry);
  }
  if (mapping.lack != Lack::kNone) return std::make_unique<UnreadableRing>(entry, mapping.lack);
  std::shared_ptr<RingHeader>& ring = mapping.ring;
  const RingShape& shape = mapping.shape;
  const auto [pid_namespace, start_ticks, pid] = shape.process;
  // A lock speaks for its own ring alone.
  std::shared_ptr<ProcessProbe> own;
  std::shared_ptr<ProcessProbe>& probe =
      ring->is_handle == 0 ? own : probes.by_process[{pid_namespace, start_ticks, pid}];
  if (!probes.handles) probes.handles = std::make_shared<ProcessHandles>();
  if (!probe) {
    std::function<bool()> has_left = [] { return false; };
    if (&probe == &own) {
      has_left = [ring, path] {
        return ring->is_locked && lock_of_ring(AT_FDCWD, path.c_str()) == RingLock::kFree;
      };
    }
    const ProcessId process = as_seen_here(shape.process, has_our_clock(ring.get(), shape));
    probe = std::make_shared<KernelProbe>(process, clock_ahead_ns(ring.get(), shape),
                                          probes.handles, std::move(has_left));
  }
  return read_ring(std::move(ring), shape, probe);
}

void forsake_rings(const std::filesystem::path& folder) {
  const Descriptor links = open_folder(folder);
  for (const uint32_t rank : ranks_with(folder, ".ring")) {
    const Descriptor file(openat(links.get(), ring_file_name(rank).data(),
                                 O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    uint64_t magic = 0;
    if (pread(file.get(), &magic, sizeof magic, 0) != sizeof magic || magic != kRingMagic) continue;
    std::ignore = pwrite(file.get(), &RingHeader::kFinished, sizeof RingHeader::kFinished,
                         offsetof(RingHeader, forsaken));
  }
}

void free_outside_rings(const std::filesystem::path& folder) {
  const Descriptor links = open_folder(folder);
  for (const uint32_t rank : ranks_with(folder, kOutsideSuffix))
    free_outside_ring(links.get(), rank);
}

}  // namespace laggard
