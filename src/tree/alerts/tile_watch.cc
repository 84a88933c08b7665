#include "tree/alerts/tile_watch.h"

#include <algorithm>

#include "format/record.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "tree/alerts/symptoms.h"

namespace laggard::tree {
namespace {

// The habits of so many ranks stand for those of the tile.
constexpr uint32_t kSampledRanks = 16;
// A value takes a nanosecond or two to add up, so this keeps to a thousandth of a core.
constexpr net::Time kRunTimeForAValue = 2us;
// A sampled rank's values are read one by one, which takes so many times as long.
constexpr uint32_t kCostOfASample = 8;
constexpr size_t kStepsForTheUsual = 15;
constexpr int kStepsInAPause = 3;
// If the typical rank does less than this of the mean work, the job stands still and is not slow.
constexpr float kLeastTypicalLevel = 0.01F;
// With more undecided time than this share of its work, a rank's work is not known well enough.
constexpr float kMostUndecided = 0.03F;
// The main loop, a checkpoint, and one more.
constexpr size_t kMostPhases = 3;
// The root may look only once in a rest, so it gets the median of a few spans.
constexpr size_t kSpansForTheRoot = 3;
// A finding is repeated for so long, so that it outlasts a rest or a failover.
constexpr net::Time kRepeated = 3 * kLongBeat;

// Values that were measured elsewhere come without one.
net::Time length_of(const RowRun& run, const HeardProcess& process) {
  int64_t ns = run.slab.field(Field::kWallNs).at(run.first_row);
  if (ns > 0 || !process.table) return net::Time(std::clamp<int64_t>(ns, 0, kMaxStepNs));
  for (size_t place = 0; place < process.table->size(); ++place) {
    if (!(*process.table)[place].is_count()) ns += run.values(place).at(run.first_row);
  }
  return net::Time(std::clamp<int64_t>(ns, 0, kMaxStepNs));
}

}  // namespace

TileWatch::TileWatch(RankRange ranks, uint32_t tiles)
    : ranks_(ranks), tiles_(tiles), stays_(ranks), rows_read_(ranks.count) {
  // An odd stride, so that they are not all the first ranks of their hosts.
  const uint32_t stride = ranks.count / kSampledRanks | 1;
  for (uint32_t place = 0; place < ranks.count; place += stride) samples_[place];
}

void TileWatch::read(const TileBuffer& tile, net::Time roll_call_at) {
  const Schedule& schedule = tile.lives().schedule();
  if (schedule != schedule_) {
    const bool keeps_ticks = schedule.by_clock() && schedule_.by_clock();
    next_step_ = keeps_ticks ? schedule.steps_at(schedule_.mark_of(next_step_)) : 0;
    if (!keeps_ticks) {
      latest_steps_.clear();
      stays_.forget_waiting();
      for (Phase& phase : phases_) phase.typical_work.clear();
      start_span();
    }
    schedule_ = schedule;
  }
  const std::span<const HeardProcess> processes = tile.lives().processes();
  uint64_t end = kNever, recorded = kNever;
  for (const HeardProcess& process : processes) {
    if (process.state != wire::Rows::RUNNING || !process.is_in_touch(roll_call_at)) continue;
    end = std::min(end, process.next_step);
    recorded = std::min(recorded, process.recorded);
  }
  if (end == kNever) return stays_.forget_waiting();
  for (next_step_ = std::max(next_step_, tile.released()); next_step_ < end; ++next_step_) {
    const net::Time tick(schedule.by_clock() ? tick_ns_at(schedule.tick_level) : 0);
    take_step(next_step_, tick, tile.runs_of(next_step_), processes);
  }
  // While nothing is saved, the leaf takes no more rows.
  if (recorded > end && !tile.takes_step(end)) stays_.forget_waiting();
}

// The price varies, so that the steps which are read do not fall in with a period of the program's.
bool TileWatch::can_afford(uint64_t step, net::Time length, size_t regions) {
  // So that the first few steps are all read, however short they are.
  constexpr int kStepsOnCredit = 8;
  const net::Time price =
      kRunTimeForAValue *
      static_cast<int64_t>((ranks_.count + kCostOfASample * samples_.size()) * regions);
  if (paid_until_ > elapsed_ + kStepsOnCredit * price) return false;
  const auto halves = static_cast<int>(1 + format::checksum(std::to_string(step)) % 3);
  paid_until_ = std::max(paid_until_, elapsed_ - length) + price * halves / 2;
  return true;
}

void TileWatch::take_step(uint64_t step, net::Time tick, std::span<const RowRun> runs,
                          std::span<const HeardProcess> processes) {
  const auto first = std::ranges::find_if(runs, [](const RowRun& run) { return !!run.slab; });
  if (first == runs.end()) return;
  const net::Time length = tick > 0s ? tick : length_of(*first, processes[first->places.first]);
  if (tick == 0s) latest_steps_.push_back(length);
  if (latest_steps_.size() > kStepsForTheUsual) latest_steps_.pop_front();
  elapsed_ += length;
  // A step with the set-up, a checkpoint or a hang in it says nothing of the routine, or of who is
  // slow.
  if (tick == 0s && (step == 0 || (length >= kHang && length >= kStepsInAPause * usual_step())))
    return start_span();
  if (span_.length == 0s) span_.first_step = step;
  span_.length += length;
  if (!can_afford(step, length, first->slab.regions())) return;

  ++steps_read_;
  ticks_read_ += tick;
  for (const RowRun& run : runs) {
    if (!run.slab) continue;
    sums_.resize(std::max(sums_.size(), size_t{run.slab.regions()} * ranks_.count));
    for (size_t region = 0; region < run.slab.regions(); ++region) {
      const size_t start = region * ranks_.count + run.places.first;
      run.values(region).add_to(std::span(sums_).subspan(start, run.places.count), run.first_row);
    }
    for (const size_t place : indexes(run.places.first, run.places.end())) ++rows_read_[place];
    for (auto sample = samples_.lower_bound(run.places.first);
         sample != samples_.end() && sample->first < run.places.end(); ++sample) {
      if (const auto& table = processes[sample->first].table) {
        sample->second.take(run.slab, run.first_row + sample->first - run.places.first, *table,
                            tick, elapsed_);
      }
    }
  }
  if (span_.length < kSpan) return;
  close_span(processes);
  start_span();
}

net::Time TileWatch::usual_step() const {
  return quantile(std::vector(latest_steps_.begin(), latest_steps_.end()), 0.5);
}

void TileWatch::start_span() {
  span_ = {.begin = elapsed_, .levels = {}};
  ticks_read_ = 0s;
  steps_read_ = 0;
  std::ranges::fill(rows_read_, 0);
  std::ranges::fill(sums_, 0);
}

void TileWatch::close_span(std::span<const HeardProcess> processes) {
  const size_t ranks = ranks_.count, regions = sums_.size() / ranks;
  std::vector<float> parts(sums_.size());
  std::vector<float>& work = span_.levels = std::vector<float>(ranks);
  std::vector<float> undecided(ranks);
  // Neighbours mostly share a table.
  for (size_t first = 0, end = 0; first < ranks; first = end) {
    const RegionTable* table = processes[first].table.get();
    while (end < ranks && processes[end].table.get() == table) ++end;
    for (size_t region = 0; table && region < std::min(regions, table->size()); ++region) {
      for (size_t place = first; place < end && (*table)[region].is_undecided(); ++place)
        undecided[place] += static_cast<float>(sums_[region * ranks + place]);
      if ((*table)[region].kind != RegionKind::kWork) continue;
      for (size_t place = first; place < end; ++place) {
        const size_t at = region * ranks + place;
        work[place] += parts[at] = static_cast<float>(sums_[at]);
      }
    }
  }
  std::vector<float> whole;
  for (uint32_t place = 0; place < ranks; ++place) {
    const bool is_whole = rows_read_[place] == steps_read_;
    if (is_whole && ticks_read_ > 0s)
      stays_.note_work(place, work[place] / static_cast<float>(ticks_read_.count()), span_.length);
    const bool is_known = is_whole && undecided[place] <= kMostUndecided * work[place];
    is_known ? whole.push_back(work[place]) : void(work[place] = 0);
  }
  if (whole.empty()) return;
  const float mean = sum_of(whole, std::identity{}) / static_cast<float>(whole.size());
  const float typical = quantile(whole, 0.5);
  if (typical <= kLeastTypicalLevel * mean) return;
  for (float& part : parts) part /= mean;
  for (float& level : work) level /= mean;
  if (ticks_read_ == 0s) span_.mean_work = mean / static_cast<float>(steps_read_);

  if (hosts_.follow(processes)) {
    for (Phase& phase : phases_) phase.slow_hosts = SlowRanks(tiles_);
  }
  Phase& phase = phase_of(parts, processes);
  // In ticks, its first span also holds the end of what came before.
  if (std::exchange(phase.is_new, false) && ticks_read_ > 0s) return;
  ++spans_judged_;
  phase.typical_work.push_back(
      typical / static_cast<float>(ticks_read_ > 0s ? ticks_read_.count() : steps_read_));
  if (phase.typical_work.size() > kSpansForTheRoot)
    phase.typical_work.erase(phase.typical_work.begin());
  if (std::exchange(phase.is_recovering, false)) {
    phase.slow_ranks.forget_slowdown();
    phase.slow_hosts.forget_slowdown();
  }
  std::optional<SlowRanks::Finding> of_hosts;
  if (hosts_.are_worth_comparing()) {
    Span span = span_;
    span.levels = hosts_.means_of(span_.levels);
    of_hosts = phase.slow_hosts.take(std::move(span), hosts_.means_of(parts));
  }
  std::optional<SlowRanks::Finding> of_ranks = phase.slow_ranks.take(std::move(span_), parts);
  if (of_hosts) {
    of_hosts->leader = hosts_.places_on({of_hosts->leader}).front();
    of_hosts->places = hosts_.places_on(of_hosts->places);
    // One very slow rank raises the mean of its host too.
    if (phase.slow_ranks.have_most_risen(of_hosts->places)) return note(*of_hosts, processes);
  }
  if (of_ranks) note(*of_ranks, processes);
}

TileWatch::Phase& TileWatch::phase_of(std::span<const float> parts,
                                      std::span<const HeardProcess> processes) {
  // A phase's mix follows its spans by so much each.
  constexpr double kDrift = 0.1;
  Mix mix;
  double total = 0;
  for (const auto& [place, counter] : samples_) {
    // Each rank has one vote, so that a rank which is ten times as slow starts no phase.
    const size_t regions = parts.size() / ranks_.count;
    const auto part = [&, at = place](size_t region) { return parts[region * ranks_.count + at]; };
    const float level = std::max(sum_of(indexes(regions), part), 1.0F);
    for (size_t region = 0; region < regions; ++region) {
      if (part(region) <= 0) continue;
      mix[key_of_region((*processes[place].table)[region].whole())] += part(region) / level;
      total += part(region) / level;
    }
  }
  for (auto& [key, share] : mix) share /= total;

  const auto common = [&](const Phase& phase) {
    return sum_of(mix, [&](const auto& entry) {
      const auto same = phase.mix.find(entry.first);
      return same == phase.mix.end() ? 0 : std::min(same->second, entry.second);
    });
  };
  const auto closest = std::ranges::max_element(phases_, {}, common);
  if (closest == phases_.end() || (!mix.empty() && common(*closest) < 0.5)) {
    if (phases_.size() == kMostPhases) phases_.pop_back();
    const auto most = std::ranges::max_element(mix, {}, &Mix::value_type::second);
    const uint32_t key = most == mix.end() ? 0 : most->first;
    return phases_.emplace_front(Phase{key, std::move(mix), SlowRanks(tiles_), SlowRanks(tiles_)});
  }
  for (auto& [key, share] : closest->mix) share *= 1 - kDrift;
  for (const auto& [key, share] : mix) closest->mix[key] += kDrift * share;
  phases_.splice(phases_.begin(), phases_, closest);
  return phases_.front();
}

void TileWatch::note(const SlowRanks::Finding& finding, std::span<const HeardProcess> processes) {
  PartyBuilder party;
  for (const uint32_t place : finding.places) {
    const auto& host = processes[place].host;
    party.add(ranks_.first + place, host ? std::string_view(*host) : "");
  }
  wire::Slowdown slowdown;
  *slowdown.mutable_party() = party.party();
  const RegionTable* table = processes[finding.leader].table.get();
  if (table && finding.region < table->size())
    slowdown.set_region(std::string((*table)[finding.region].whole()));
  if (ticks_read_ == 0s) slowdown.set_first_step(finding.first_step);
  slowdown.set_excess(finding.excess);
  slowdown.set_leader(ranks_.first + finding.leader);
  slowdown.set_recovery_level(finding.recovery_level);
  found_ = {std::move(slowdown), finding.places, finding.begin, elapsed_};
}

wire::TileWork TileWatch::work() const {
  wire::TileWork tile;
  tile.set_first_rank(ranks_.first);
  tile.set_ranks(ranks_.count);
  tile.set_spans(spans_judged_);
  if (phases_.empty()) return tile;
  tile.set_work(quantile(phases_.front().typical_work, 0.5));
  tile.set_phase(phases_.front().key);
  return tile;
}

wire::Symptoms TileWatch::symptoms(std::span<const HeardProcess> processes,
                                   const format::Alerts& alerts, net::Time now,
                                   net::Time roll_call_at) {
  wire::Symptoms symptoms;
  stays_.list(processes, now, roll_call_at, symptoms);
  for (auto& [place, counter] : samples_) {
    if (counter.take_news() && processes[place].table)
      counter.add_to(passes_, *processes[place].table);
  }
  set_passes(symptoms, passes_);
  symptoms.set_usual_step_seconds(usual_step() / 1s);
  if (tiles_ > 1) *symptoms.add_tiles() = work();

  bool has_ended_one = false;
  const auto is_over = [&](uint32_t leader, std::span<const uint32_t> places, float level) {
    // Only the root can see that a whole tile has recovered.
    const bool ends = processes[leader - ranks_.first].has_known_end() ||
                      (!phases_.empty() && places.size() < ranks_.count &&
                       phases_.front().slow_ranks.has_recovered(places, level));
    has_ended_one |= ends;
    return ends;
  };
  if (found_ &&
      is_over(found_->slowdown.leader(), found_->places, found_->slowdown.recovery_level()))
    found_.reset();
  if (found_ && elapsed_ - found_->last_seen <= kRepeated) {
    found_->slowdown.set_lasted_ms((elapsed_ - found_->begin) / 1ms);
    *symptoms.add_slowdowns() = found_->slowdown;
  }
  for (const format::Alert& alert : alerts) {
    if (alert.kind() != format::Alert::SLOWDOWN || !format::is_open(alert) ||
        !ranks_.contains(alert.leader()))
      continue;
    std::vector<uint32_t> places;
    for (const RankRange here : overlap(format::ranks_of(alert), {ranks_}))
      append(places, indexes(here.first - ranks_.first, here.end() - ranks_.first));
    if (places.empty()) places = {alert.leader() - ranks_.first};  // The list was cut short.
    if (std::ranges::count(recovered_, alert.leader()) > 0 ||
        is_over(alert.leader(), places, alert.recovery_level()))
      symptoms.add_recovered(alert.leader());
  }
  recovered_.assign(symptoms.recovered().begin(), symptoms.recovered().end());
  if (has_ended_one && !phases_.empty()) phases_.front().is_recovering = true;
  return symptoms;
}

}  // namespace laggard::tree
