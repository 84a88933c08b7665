#include "recorder/library/recorder.h"

#include <link.h>

#include <bit>
#include <cerrno>
#include <cstring>
#include <new>
#include <utility>

#include "recorder/library/c_library.h"
#include "recorder/library/own_places.h"

#include "recorder/library/partner_log.h"

namespace laggard {
namespace {

constexpr useconds_t kPauseUs = 2000;

// The recorder's code lies in two runs of less than that reach, also amid a large program's.
int map_in_own_code(dl_phdr_info* object, size_t /*size*/, void* /*unused*/) {
  constexpr uintptr_t kReachBytes = 64 << 10;
  const auto page_bytes = static_cast<uintptr_t>(getpagesize());
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
    for (const uintptr_t own : {reinterpret_cast<uintptr_t>(map_in_own_code),
                                reinterpret_cast<uintptr_t>(__start_laggard_publishing)}) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0 ||
          own - begin >= segment.p_filesz)
        continue;
      const uintptr_t end = std::min(own + kReachBytes, begin + segment.p_filesz);
      for (uintptr_t at = own - std::min(kReachBytes, own - begin); at < end;
           at += page_bytes - at % page_bytes)
        (void)*reinterpret_cast<const volatile char*>(at);  // NOLINT(performance-no-int-to-ptr)
    }
  }
  return 0;
}

}  // namespace

// Code is mapped in on first use too. For the C library's, record one step into scrap.
void Recorder::prepare_process(ClockSource clock) {
  in_forked_children([] { ++forks_; });
  dl_iterate_phdr(map_in_own_code, nullptr);
  publishing_places = list_own_places(nullptr).publishing;
  clock_places = list_clock_places();
  Options options;
  options.ring_bytes = 256;
  options.max_regions = options.name_bytes = 1;
  alignas(RingHeader) char scrap[4096] = {};
  Recorder* recorder = create(scrap, shape_for(options, 0), options, Clock(clock), 0);
  recorder->regions_.find_or_add("a", LAGGARD_WORK);
  recorder->begin(recorder->regions_.find("a", /*is_count=*/false), /*lasting=*/false);
  recorder->add(0, kMaxStepNs / 2);
  recorder->finish();
}

Recorder* Recorder::create(void* memory, const RingShape& shape, const Options& options,
                           const Clock& clock, uint64_t clock_identity) {
  auto* ring = new (memory) RingHeader();
  ring->shape = shape;
  ring->shape.opened_unix_ns = clock.unix_ns();
  ring->windows = options.windows;
  ring->is_handle = options.is_handle;
  ring->origin = options.origin;
  ring->own_sum_steps = options.own_sum_steps;
  ring->step_bytes = options.step_bytes;
  ring->first_step_seconds = options.first_step_seconds;
  ring->base_ns = kRunClockOriginNs + clock.unix_ahead_ns();
  ring->open.stack[0] = {kNoRegion, true};
  RingLabels& labels = labels_of(ring, shape);
  labels.clock_identity = clock_identity;
  copy_name(options.executable, labels.executable);
  copy_name(options.group, labels.group);
  static_assert(RingOffsets::kRecorder + sizeof(Recorder) <= RingOffsets::kAccounts);
  return new (part_of<void>(ring, RingOffsets::kRecorder)) Recorder(ring, options, clock);
}

Recorder::Recorder(RingHeader* ring, const Options& options, const Clock& clock)
    : open_(ring->open),
      regions_(
          {part_of<RegionEntry>(ring, RingOffsets(options.max_regions).entries),
           options.max_regions},
          {part_of<char>(ring, ring->shape.table_offset), first_table_bytes(ring->shape, options)},
          &ring->table_bytes, part_of<Account>(ring, RingOffsets::kAccounts)),
      levels_(part_of<CountLevel>(ring, RingOffsets(options.max_regions).levels)),
      first_step_bytes_(options.ring_bytes == 0 ? ring->step_bytes : 0),
      most_growth_(std::min<uint64_t>(options.most_growth, most_growth(ring->shape)) /
                   RingGrowth::kUnit * RingGrowth::kUnit),
      taken_growth_(first_growth_bytes(ring->shape, options)),
      sum_steps_(options.sum_steps),
      // NOLINTNEXTLINE(clang-analyzer-optin.cplusplus.UninitializedObject): the ring is all zero.
      pieces_(ring, regions_, clock, row_label_, options.rounds_times) {}

// Without the memory a name is refused, or the ring lasts through a shorter outage.
LAGGARD_NAMES void Recorder::make_room() {
  if (regions_.size() < kNearRegions) return use_taken_room();
  const int reason = errno;
  const RingShape& shape = ring()->shape;
  const std::span<char> table = regions_.room();
  const size_t wanted = std::min<size_t>((ring()->table_bytes + kSpareTableBytes) / 8 * 8,
                                         shape.pieces_offset - shape.table_offset);
  if (wanted > table.size() && take_memory(table.data() + table.size(), wanted - table.size()))
    regions_.widen_room(wanted);

  if (const uint32_t growth = wanted_growth();
      growth > taken_growth_ &&
      take_memory(part_of<char>(ring(), first_file_bytes(shape) + taken_growth_),
                  growth - taken_growth_))
    taken_growth_ = growth;
  use_taken_room();
  errno = reason;
}

LAGGARD_NAMES uint32_t Recorder::wanted_growth() const {
  return std::min(growth_for(regions_.size() + 1, first_step_bytes_), most_growth_);
}

LAGGARD_NAMES void Recorder::use_taken_room() {
  pieces_.ring().allow_growth(
      std::min(wanted_growth(), taken_growth_ / RingGrowth::kUnit * RingGrowth::kUnit));
}

int Recorder::set_neighbours(int region, const int* ranks, int count) {
  if (!is_region(region) || regions_.kind_of(region) == RegionKind::kWork) return LAGGARD_INVALID;
  return state_partners(ring(), region, ranks, count);
}

int Recorder::set(const char* name, const char* value) {
  if (name == nullptr || value == nullptr || std::strcmp(name, "group") != 0 ||
      !copy_name(value, labels_of(ring(), ring()->shape).group)) {
    return LAGGARD_INVALID;
  }
  ++ring()->changes;
  return LAGGARD_OK;
}

// A region that is entered in several places lies in none of them. Recursion is no other place.
void Recorder::note_parent(int region, int parent) {
  uint16_t& known = account(region).parent;
  if (known == Account::kNoOneParent || parent == Account::kFirstParent + region) return;
  known = static_cast<uint16_t>(known == Account::kNotEntered ? parent : Account::kNoOneParent);
  ++ring()->changes;
}

void Recorder::end_other_than_innermost(int region) {
  if (!is_region(region)) return;
  if (too_deep_ > 0 && account(region).was_begun_too_deep) {
    if (--too_deep_ == 0) forget_too_deep();
    return;
  }
  uint32_t level = open_.depth;
  while (level > 0 && open_.stack[level].region != region) --level;
  if (level == 0) return pieces_.count_unbalanced(1);
  pieces_.charge(current(), ticks());
  pieces_.count_unbalanced(open_.depth - level);
  open_.depth = level - 1;
  forget_too_deep();
}

[[gnu::noinline]] void Recorder::forget_too_deep() {
  pieces_.count_unbalanced(std::exchange(too_deep_, 0));
  for (int region = 0; regions_.has(region); ++region) account(region).was_begun_too_deep = false;
}

int Recorder::add_to(int number, int64_t value) {
  if (!pieces_.can_add(number, value)) return LAGGARD_INVALID;
  pieces_.add_now(number, value, current());
  (account(number).is_count() ? has_counted_ : fresh_) = true;
  return LAGGARD_OK;
}

int Recorder::set_count(int count, int64_t n) {
  // Each of the steps that are summed into one counts it.
  if (!is_count(count) || n < 0 || n > kMaxStepNs / sum_steps_) return LAGGARD_INVALID;
  const uint32_t place = account(count).count_place();
  // A finish from a signal's handler must not find it half written.
  due_levels_ &= ~(1U << place);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  levels_[place].set(static_cast<uint16_t>(count), n);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  set_levels_ |= 1U << place;
  due_levels_ |= 1U << place;
  new_levels_ |= 1U << place;
  return LAGGARD_OK;
}

void Recorder::count_levels() {
  while (due_levels_ != 0) {
    const CountLevel& due = levels_[std::countr_zero(due_levels_) % kMaxProcessCounts];
    due_levels_ &= due_levels_ - 1;
    if (due.is_intact()) {
      pieces_.add_now(due.count(), due.level(), current());
    } else {
      lack_ = Lack::kDamaged;
    }
  }
}

void Recorder::set_label(int64_t label) {
  label_ = label;
  if (summed_steps_ == 0) row_label_ = label;
}

void Recorder::close_forgotten_regions() {
  OpenPiece::Open* const first = open_.stack + 1;
  const auto is_forgotten = [](const OpenPiece::Open& open) { return !open.lasting; };
  if (std::none_of(first, first + open_.depth, is_forgotten)) return;
  pieces_.charge(current(), ticks());
  const auto kept =
      static_cast<uint32_t>(std::remove_if(first, first + open_.depth, is_forgotten) - first);
  pieces_.count_unbalanced(open_.depth - kept);
  open_.depth = kept;
  forget_too_deep();
}

void Recorder::begin_step() {
  set_label(static_cast<int64_t>(static_cast<uint64_t>(label_) + 1));
  due_levels_ = set_levels_;
  new_levels_ = 0;
  fresh_ = false;
  if (summed_steps_ > 0) return;
  has_counted_ = false;
  carried_ = current() != kNoRegion;
}

[[gnu::flatten]] LAGGARD_PUBLISHES void Recorder::step(bool within) {
  if (!within) close_forgotten_regions();
  count_levels();
  if (++summed_steps_ == sum_steps_) {
    pieces_.end_step(current(), std::exchange(lack_, Lack::kNone));
    summed_steps_ = 0;
  }
  begin_step();
}

// The whole sum that the step is part of is unknown, but still ends where other ranks' sums do.
void Recorder::skip() {
  lack_ = Lack::kSkipped;
  step(/*within=*/true);
}

int Recorder::step_with(std::span<const int64_t> ns) {
  if (ns.size() > regions_.size()) return LAGGARD_INVALID;
  const bool whole_row = !fresh_ && !has_counted_ && !carried_ && set_levels_ == 0 &&
                         sum_steps_ == 1 && !pieces_.has_unbalanced();
  if (whole_row) [[likely]] {
    if (!pieces_.hand_in(ns)) return LAGGARD_INVALID;
    begin_step();
    return LAGGARD_OK;
  }
  for (uint32_t region = 0; region < ns.size(); ++region) {
    if (!pieces_.can_add(region, ns[region])) return LAGGARD_INVALID;
  }
  for (uint32_t region = 0; region < ns.size(); ++region) pieces_.add(region, ns[region]);
  fresh_ = true;
  step(/*within=*/false);
  return LAGGARD_OK;
}

// Calls take microseconds, and nothing marks the short ones. One that has lost its core for longer
// is completed by the finish.
void Recorder::await_short_calls() { usleep(kPauseUs); }

void Recorder::await_publication() const {
  constexpr int kMostPauses = 100;
  for (int pauses = 0; pauses < kMostPauses && pieces_.is_publishing(); ++pauses) usleep(kPauseUs);
}

void Recorder::finish() {
  if (pieces_.complete_last_call(current())) {
    summed_steps_ = 0;
    begin_step();
  }
  if (lack_ != Lack::kNone) {
    summed_steps_ = sum_steps_ - 1;
    step(/*within=*/false);
  }
  // Counts alone make no step after others. They are then in the tail.
  const bool ends_step =
      fresh_ || summed_steps_ > 0 || (has_counted_ && pieces_.ring().steps() == 0);
  if (ends_step) {
    close_forgotten_regions();
    // What follows the last end of a step is mostly output, which is no further pass over the
    // cells. Nor is a count alone one, where summed steps are left over.
    due_levels_ &= fresh_ || summed_steps_ == 0 ? new_levels_ : 0;
    count_levels();
  }
  pieces_.finish(current(), ends_step, lack_);
}

}  // namespace laggard
