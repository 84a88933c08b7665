#include "simulate/producer.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <thread>
#include <utility>
#include <vector>

#include "laggard/laggard.h"
#include "model/error.h"
#include "recorder/library/open_handles.h"
#include "recorder/library/ring_file.h"

namespace laggard::simulate {
namespace {

using Clock = std::chrono::steady_clock;

// Ranks computed at once. Fewer would spend more on their neighbours' halos.
constexpr uint32_t kSliceRanks = 1024;
constexpr uint64_t kMostStepsAtOnce = 8;
constexpr uint64_t kTurnsInARing = 4;
constexpr auto kRoomPoll = std::chrono::milliseconds(1);

laggard_recorder* open_recorder(const Source& source, uint32_t rank, const Production& production) {
  const std::filesystem::path folder = production.ring_folder(rank);
  laggard_options options = {};
  options.folder = folder.c_str();
  options.rank = static_cast<int32_t>(rank);
  options.size = static_cast<int32_t>(source.ranks());
  options.ring_bytes = production.ring_bytes;
  options.sum_steps = 1;
  options.max_regions = source.row_values();
  for (const Region& region : source.regions()) options.name_bytes += region.name.size();
  for (const CountSource& count : source.counts) options.name_bytes += count.name.size();
  options.patient = production.patient();

  laggard_recorder* recorder = nullptr;
  int result = laggard_recorder_open(&options, &recorder);
  for (const Region& region : source.regions()) {
    if (result < 0) break;
    const int kind = region.is_undecided()              ? LAGGARD_UNDECIDED
                     : region.kind == RegionKind::kWait ? LAGGARD_WAIT
                                                        : LAGGARD_WORK;
    result = laggard_recorder_region(recorder, region.name.c_str(), kind);
  }
  for (const CountSource& count : source.counts) {
    if (result >= 0) result = laggard_recorder_count(recorder, count.name.c_str());
  }
  if (result < 0) {
    throw Error("rank {} cannot record in {}: {}", rank, folder.string(),
                result == LAGGARD_SYSTEM ? std::strerror(errno) : laggard_result_text(result));
  }
  return recorder;
}

class Producer {
 public:
  Producer(const Source& source, RankRange ranks, const Production& production)
      : source_(source), ranks_(ranks), production_(production) {
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
      recorders_.push_back(open_recorder(source, rank, production));
    }
  }

  // The recorders are closed only after their last step, because a closed one reads as a process
  // that finished early and took no time from then on.
  std::chrono::nanoseconds play(const std::function<StartTime()>& agree_on_start) {
    const StartTime start = agree_on_start();
    start_ = Clock::now() + (start - StartTime::clock::now());
    const uint64_t at_once = steps_at_once();
    for (uint64_t step = 0; step < source_.steps(); step += at_once) {
      for (uint32_t first = ranks_.first; first < ranks_.end(); first += kSliceRanks) {
        play_slice({step, std::min(at_once, source_.steps() - step)},
                   {first, std::min(kSliceRanks, ranks_.end() - first)});
      }
    }
    for (laggard_recorder* recorder : recorders_) laggard_recorder_close(recorder);
    return worst_lateness_;
  }

 private:
  // A recorder's state and ring have left the caches by its next turn, so each turn does several
  // steps. A rank that waits for room holds up the others, so that is a small part of a ring.
  uint64_t steps_at_once() const {
    if (!production_.patient()) return 1;
    const uint64_t row_bytes = laggard_ring_bytes(1, source_.row_values(), source_.largest_value());
    return std::clamp<uint64_t>(production_.ring_bytes / row_bytes / kTurnsInARing, 1,
                                kMostStepsAtOnce);
  }

  void play_slice(StepRange steps, RankRange slice) {
    const size_t values = source_.row_values();
    const size_t plane = slice.count * values;
    rows_.resize(steps.count * plane);
    for (uint64_t i = 0; i < steps.count; ++i) {
      if (!source_.has_step(steps.first + i)) continue;
      read_rows(steps.first + i, slice, std::span(rows_).subspan(i * plane, plane));
    }
    if (!production_.patient()) wait_for_turn(steps.first, slice);
    // Each rank's turn would begin with a chain of cache misses, so earlier turns start them.
    for (uint32_t place = 0; place < slice.count; ++place) {
      const uint32_t rank = slice.first + place;
      if (const Recorder* later = recorder_near(rank + 3)) later->warm_up_self();
      if (const Recorder* later = recorder_near(rank + 2)) later->warm_up_counters();
      for (uint64_t i = 0; i < steps.count; ++i) {
        const std::span row(&rows_[i * plane + place * values], values);
        if (const Recorder* next = recorder_near(rank + 1)) next->warm_up_row(i);
        if (place + 1 < slice.count) warm_up(row.data() + values, row.size_bytes());
        record(rank, steps.first + i, row);
      }
    }
  }

  // Each has the regions, and then the counts.
  void read_rows(uint64_t step, RankRange slice, std::span<int64_t> rows) {
    if (source_.counts.empty()) return source_.read(step, slice, rows);
    const size_t regions = source_.regions().size(), values = source_.row_values();
    part_.resize(slice.count * regions);
    source_.read(step, slice, part_);
    for (size_t i = 0; i < slice.count; ++i)
      std::copy_n(&part_[i * regions], regions, &rows[i * values]);
    for (size_t count = 0; count < source_.counts.size(); ++count) {
      source_.read_count(count, step, slice, std::span(part_).first(slice.count));
      for (size_t i = 0; i < slice.count; ++i) rows[i * values + regions + count] = part_[i];
    }
  }

  // Or the last one. Null if that has finished.
  const Recorder* recorder_near(uint32_t rank) const {
    const size_t place = std::min(rank, ranks_.end() - 1) - ranks_.first;
    return reinterpret_cast<const Recorder*>(recorders_[place]);
  }

  void record(uint32_t rank, uint64_t step, std::span<const int64_t> row) {
    laggard_recorder*& recorder = recorders_[rank - ranks_.first];
    if (step >= source_.steps_of(rank)) {
      if (recorder == nullptr || !broke_off(source_.way_of_end(rank)))
        return laggard_recorder_close(std::exchange(recorder, nullptr));
      auto* const dying = reinterpret_cast<Recorder*>(std::exchange(recorder, nullptr));
      if (source_.way_of_end(rank) == ProcessState::kDied) dying->ring()->note_status(true);
      dying->ring()->finished = RingHeader::kPlayedDeath;
      forget_handle(dying);
      return close_recorder(dying);
    }
    while (production_.patient() && laggard_recorder_has_room(recorder) == 0) {
      std::this_thread::sleep_for(kRoomPoll);
    }
    state_neighbours(recorder, rank, step);
    laggard_recorder_label(recorder, source_.label(step));
    if (!source_.has_step(step)) {
      laggard_recorder_skip(recorder);
    } else if (laggard_recorder_row(recorder, row.data(), row.size()) != LAGGARD_OK) {
      throw Error("the recorder refused step {} of rank {}", step, rank);
    }
  }

  void state_neighbours(laggard_recorder* recorder, uint32_t rank, uint64_t step) {
    for (const NeighbourSource& wait : source_.neighbours) {
      if (step > 0 && !wait.changes) continue;
      if (wait.read) wait.read(step, rank, neighbours_);
      const int count = wait.read ? static_cast<int>(neighbours_.size()) : LAGGARD_EVERYONE;
      if (laggard_recorder_neighbours(recorder, static_cast<int>(wait.region), neighbours_.data(),
                                      count) != LAGGARD_OK)
        throw Error("rank {} has too little shared memory for its neighbours", rank);
    }
  }

  void wait_for_turn(uint64_t step, RankRange slice) {
    const double periods = static_cast<double>(step) + 1.0 * slice.end() / source_.ranks();
    const auto due =
        start_ + std::chrono::duration_cast<Clock::duration>(
                     std::chrono::duration<double>(periods / production_.steps_per_second));
    worst_lateness_ = std::max(worst_lateness_, Clock::now() - due);
    std::this_thread::sleep_until(due);
  }

  const Source& source_;
  RankRange ranks_;
  const Production& production_;
  Clock::time_point start_;
  std::vector<laggard_recorder*> recorders_;
  std::vector<int> neighbours_;
  std::vector<int64_t> rows_;
  std::vector<int64_t> part_;  // The times, or one count, on their way into those.
  std::chrono::nanoseconds worst_lateness_{};
};

}  // namespace

std::chrono::nanoseconds produce(const Source& source, RankRange ranks,
                                 const Production& production,
                                 const std::function<StartTime()>& agree_on_start) {
  return Producer(source, ranks, production).play(agree_on_start);
}

}  // namespace laggard::simulate
