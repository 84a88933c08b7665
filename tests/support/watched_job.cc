#include "support/watched_job.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/sequences.h"
#include "tree/alerts/symptoms.h"

namespace laggard::tree {
namespace {

constexpr net::Time kCalendarAtStart = 1'800'000'000s;
constexpr net::Time kMeetingTakes = 200us;

net::Time next_multiple(net::Time after, net::Time period) { return (after / period + 1) * period; }

}  // namespace

const char* WatchedJob::name_of(Place place) {
  return std::array{"advect",     "solve",       "regrid",        "set-up",
                    "checkpoint", "MPI_Waitall", "MPI_Allreduce", "MPI_Barrier"}
      .at(place);
}

net::Time WatchedJob::time_of(int64_t unix_ms) { return unix_ms * 1ms - kCalendarAtStart; }

WatchedJob::WatchedJob(const Shape& shape)
    : shape_(shape),
      tiling_(shape.settings.tiling(shape.ranks)),
      processes_(shape.ranks),
      lookout_(std::chrono::seconds(shape.settings.hang_after_seconds)),
      open_rows_(shape.ranks) {
  const auto table = std::make_shared<RegionTable>(mapped(indexes(kPlaces), [](size_t place) {
    return Region{name_of(static_cast<Place>(place)),
                  place < kHalo ? RegionKind::kWork : RegionKind::kWait};
  }));
  for (uint32_t rank = 0; rank < shape.ranks; ++rank) {
    processes_[rank].table = table;
    processes_[rank].host =
        std::make_shared<std::string>(fmt::format("n{}", rank / shape.ranks_a_host));
  }
  for (uint32_t tile = 0; tile < tiling_.tiles(); ++tile)
    tiles_.emplace_back(tiling_.ranks_of({0, tile}), tiling_.tiles());
}

std::span<const HeardProcess> WatchedJob::processes_of(size_t tile) const {
  const RankRange ranks = tiling_.ranks_of({0, static_cast<uint32_t>(tile)});
  return std::span(processes_).subspan(ranks.first, ranks.count);
}

// Roughly as the recorders and the root choose them: 80 ms after 10 s, and 1.28 s in a large run.
net::Time WatchedJob::tick_at(net::Time time) const {
  net::Time tick = 10ms;
  while (tick < kBeat && (tick < shape_.ranks * 33us || time >= tick * (tick / 1ms) * 3)) tick *= 2;
  return tick;
}

void WatchedJob::meet(Place work, Place wait, std::span<const float> seconds, net::Time until) {
  const net::Time begin = now_;
  const auto arrival = [&](float length) {
    return begin + net::Time(static_cast<int64_t>(1e9 * length));
  };
  const net::Time end = std::min(until, arrival(std::ranges::max(seconds)) + kMeetingTakes);
  while (now_ < end) {
    const net::Time beat = next_multiple(now_, kBeat);
    const net::Time tick_end =
        shape_.by_clock ? next_multiple(row_began_at_, tick_at(row_began_at_)) : net::kNoDeadline;
    const net::Time from = std::exchange(now_, std::min({end, beat, tick_end}));
    for (uint32_t rank = 0; rank < shape_.ranks; ++rank) {
      const net::Time arrives_at = std::clamp(arrival(seconds[rank]), from, now_);
      open_rows_[rank].ns[work] += (arrives_at - from).count();
      open_rows_[rank].ns[wait] += (now_ - arrives_at).count();
    }
    if (now_ == tick_end) end_row(now_ - row_began_at_);

    // A large run always rests here, unless a stall has made an agent end the rest.
    const bool rests =
        shape_.ranks >= shape_.settings.least_resting_ranks && now_ - begin < kSilence + kWaking;
    if (now_ != beat || (rests && now_ % kLongBeat != 0s)) continue;
    for (uint32_t rank = 0; rank < shape_.ranks; ++rank) {
      HeardProcess& process = processes_[rank];
      const bool waits = now_ >= arrival(seconds[rank]);
      process.heard_at = now_;
      process.open_region = waits ? wait : work;
      process.open_for_ms = (now_ - (waits ? arrival(seconds[rank]) : begin)) / 1ms;
      process.stopped = process.moves_bytes = false;
      if (tamper) tamper(rank, process);
    }
    wave();
  }
}

void WatchedJob::end_step() {
  if (!shape_.by_clock) end_row(0s);
}

void WatchedJob::end_row(net::Time tick) {
  for (Row& row : open_rows_) {
    row.header.wall_ns = (now_ - row_began_at_).count();
    row.header.regions = kPlaces;
    row.header.value_bytes = sizeof(int64_t);
  }
  const std::string_view rows(reinterpret_cast<const char*>(open_rows_.data()),
                              open_rows_.size() * sizeof(Row));
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    const RankRange ranks = tiling_.ranks_of({0, tile});
    std::string slabs;
    for (uint32_t first = ranks.first; first < ranks.end(); first += kSlabRows) {
      append_slab(rows,
                  mapped(indexes(first, std::min(first + kSlabRows, ranks.end())),
                         [](size_t rank) { return rank * sizeof(Row); }),
                  slabs);
    }
    std::vector<RowRun> runs;
    for (std::string_view rest = slabs; const std::optional<Slab> slab = Slab::take(rest);)
      runs.push_back({{runs.empty() ? 0 : runs.back().places.end(), slab->rows()}, *slab, 0});
    tiles_[tile].take_step(rows_, tick, runs, processes_of(tile));
  }
  std::ranges::fill(open_rows_, Row{});
  row_began_at_ = now_;
  ++rows_;
}

void WatchedJob::wave() {
  wire::Progress progress;
  progress.set_complete(rows_);
  progress.set_recorded(rows_);
  for (const HeardProcess& process : processes_) {
    const bool runs = process.state == wire::Rows::RUNNING && !process.is_given_up(now_);
    progress.set_running(progress.running() + runs);
    progress.set_active(progress.active() + (runs && process.is_in_touch(now_)));
  }
  progress.set_silent(progress.running() - progress.active());
  for (size_t tile = 0; tile < tiles_.size(); ++tile) {
    join_symptoms(*progress.mutable_symptoms(),
                  tiles_[tile].symptoms(processes_of(tile), lookout_.alerts(), now_, now_));
  }
  lookout_.review(progress, shape_.by_clock, now_, (kCalendarAtStart + now_) / 1ms);
  for (const format::Alert& alert : lookout_.alerts()) format::merge(alerts_, alert);
}

}  // namespace laggard::tree
