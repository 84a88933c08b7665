#include "recorder/library/recorder.h"

#include <cstring>
#include <new>
#include <utility>

#include "recorder/library/c_library.h"

namespace laggard {
namespace {

// 4,096 rows of 40 regions, and over twelve minutes of one-second steps with the most regions.
constexpr uint64_t kUsualStepBytes = uint64_t{896} << 10;
// A host that is short of shared memory still gives each rank this much for rows, and for names.
constexpr uint64_t kLeastStepBytes = uint64_t{6} << 10;
constexpr uint64_t kLeastNameBytes = uint64_t{4} << 10;
// Ticks get a third as much room as steps, so a quarter of the ring.
constexpr uint64_t kRingParts = 4;

uint64_t round_up(uint64_t bytes, uint64_t multiple) {
  return (bytes + multiple - 1) / multiple * multiple;
}

// What the clock's pieces add to a ring, at the least: one of them and the process's last piece.
uint64_t least_tick_bytes(const Options& options) {
  return 2 * piece_bytes(options.max_regions, true);
}

uint32_t step_bytes_of(const RingShape& shape, const Options& options) {
  if (options.windows == Windows::kSteps) return shape.ring_bytes;
  return (shape.ring_bytes - least_tick_bytes(options)) / kRingParts * (kRingParts - 1);
}

}  // namespace

RingShape shape_for(const Options& options, uint64_t room_bytes) {
  uint64_t name_bytes =
      options.name_bytes != 0 ? options.name_bytes : std::max(room_bytes / 8, kLeastNameBytes);
  // The program holds these names' numbers already, so none can be refused.
  if (options.early_name_bytes > name_bytes) name_bytes += options.early_name_bytes;
  name_bytes = std::min(name_bytes, uint64_t{options.max_regions} * kMaxRegionNameBytes);
  const size_t table = RingOffsets(options.max_regions).table;
  const size_t pieces =
      round_up(table + options.max_regions * sizeof(RegionHeader) + name_bytes, 64);

  uint64_t ring_bytes = options.ring_bytes != 0
                            ? options.ring_bytes
                            : std::clamp(room_bytes / 2, kLeastStepBytes, kUsualStepBytes);
  ring_bytes = std::max<uint64_t>(round_up(ring_bytes, 8), piece_bytes(options.max_regions, true));
  if (options.windows != Windows::kSteps) {
    ring_bytes =
        round_up(ring_bytes / (kRingParts - 1) * kRingParts, 8) + least_tick_bytes(options);
  }
  return {.magic = kRingMagic,
          .rank = static_cast<uint32_t>(options.rank),
          .ranks = static_cast<uint32_t>(options.size),
          .table_offset = static_cast<uint32_t>(table),
          .pieces_offset = static_cast<uint32_t>(pieces),
          .ring_bytes = static_cast<uint32_t>(ring_bytes),
          .max_regions = static_cast<uint16_t>(options.max_regions),
          .patient = options.patient,
          .process = {},
          .opened_unix_ns = 0};
}

// Code is mapped in on first use too, the C library's included. So record one step into scrap.
void Recorder::prepare_process(ClockSource clock) {
  in_forked_children([] { ++forks_; });
  Options options;
  options.ring_bytes = 256;
  options.max_regions = options.name_bytes = 1;
  alignas(RingHeader) char scrap[4096] = {};
  Recorder* recorder = create(scrap, shape_for(options, 0), options, Clock(clock), 0);
  recorder->regions_.find_or_add("a", LAGGARD_WORK);
  recorder->begin(recorder->regions_.find("a"), /*lasting=*/false);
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
  ring->step_bytes = step_bytes_of(shape, options);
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
      regions_({part_of<RegionEntry>(ring, RingOffsets(options.max_regions).entries),
                options.max_regions},
               {part_of<char>(ring, ring->shape.table_offset),
                ring->shape.pieces_offset - ring->shape.table_offset},
               &ring->table_bytes),
      sum_steps_(options.sum_steps),
      // NOLINTNEXTLINE(clang-analyzer-optin.cplusplus.UninitializedObject): the ring is all zero.
      pieces_(ring, regions_, clock, row_label_) {}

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
  if (!regions_.has(region)) return;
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

void Recorder::forget_too_deep() {
  pieces_.count_unbalanced(std::exchange(too_deep_, 0));
  for (int region = 0; regions_.has(region); ++region) account(region).was_begun_too_deep = false;
}

int Recorder::add(int region, int64_t ns) {
  if (!regions_.has(region) || !pieces_.can_add(region, ns)) return LAGGARD_INVALID;
  pieces_.add_now(region, ns, current());
  fresh_ = true;
  return LAGGARD_OK;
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
  if (summed_steps_ > 0) return;
  fresh_ = false;
  carried_ = current() != kNoRegion;
}

void Recorder::step(bool within) {
  if (!within) close_forgotten_regions();
  if (++summed_steps_ == sum_steps_) {
    pieces_.end_step(current(), std::exchange(skipped_, false) ? Lack::kSkipped : Lack::kNone);
    summed_steps_ = 0;
  }
  begin_step();
}

// The whole sum that the step is part of is unknown, but still ends where other ranks' sums do.
void Recorder::skip() {
  skipped_ = true;
  step(/*within=*/true);
}

int Recorder::step_with(std::span<const int64_t> ns) {
  if (ns.size() > regions_.size()) return LAGGARD_INVALID;
  const bool whole_row = !fresh_ && !carried_ && sum_steps_ == 1 && !pieces_.has_unbalanced();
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
void Recorder::await_last_call() const {
  constexpr useconds_t kPauseUs = 2000;
  constexpr int kMostPauses = 100;
  for (int pauses = 0; pauses == 0 || (pauses < kMostPauses && pieces_.is_publishing()); ++pauses)
    usleep(kPauseUs);
}

void Recorder::finish() {
  if (pieces_.complete_last_call(current())) {
    summed_steps_ = 0;
    begin_step();
  }
  if (skipped_) {
    summed_steps_ = sum_steps_ - 1;
    step(/*within=*/false);
  }
  const bool ends_step = fresh_ || summed_steps_ > 0;
  if (ends_step) close_forgotten_regions();
  pieces_.finish(current(), ends_step);
}

}  // namespace laggard
