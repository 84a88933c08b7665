// The part of a WatchedProcess that books the waiting which no meter has timed: that for another
// thread's call, and a spin's loss of its core. What may as well have been work is undecided.

#include <algorithm>
#include <cmath>
#include <utility>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

// Less waiting than this share of a time leaves its regions as they are.
constexpr double kLeastShareOfWaits = 0.01;

}  // namespace

void WatchedProcess::note_idleness() {
  double in_calls_ns = 0;
  for (const Use& use : profile_.uses()) in_calls_ns += use.is_call() ? use.ns : 0;
  const std::optional<ThreadWatch::Behind> behind = threads_.read_counts(in_calls_ns);
  if (!behind) return;
  note_wait_behind(*behind);
  note_unmarked_waits(*behind);
}

SharedSplit WatchedProcess::undecided_in(const std::string& what, const Purpose& purpose) {
  const Region* own = own_region(purpose);
  Name& name = own != nullptr || purpose.before == kNoSite
                   ? *names_.intern({inside(undecided(what), own)})
                   : *names_.within(undecided(what), *stretch_of(purpose, 0).name);
  names_.offer(name, 1);
  return std::make_shared<Split>(1, Share{names_.id_of(name), 1});
}

// Rows that are still here when it ends get what the process then books.
std::optional<Naming::Earlier> WatchedProcess::name_open_rest() {
  const std::optional<Span>& rest = log_.open_rest();
  if (!rest || log_.is_rest_usual() || looked_ns_ - rest->begin_ns < kLongestOpenRestNs) return {};
  Purpose place{.within = log_.purpose().within, .before = log_.purpose().before};
  if (log_.purpose().is_call()) {
    place.before = log_.purpose().after;
  } else {
    place.within = static_cast<int16_t>(rest->meter);
  }
  // In a wait of the program's own, it is waiting either way.
  const Region* own = own_region(place);
  if (own != nullptr && own->kind != RegionKind::kWork) return {};
  if (own == nullptr) place.within = kNoRegion;
  return Naming::Earlier{rest->meter, rest->begin_ns, rest->end_ns,
                         Naming::Earlier::Kind::kInRegion, undecided_in("rest", place)};
}

// As with a call, the wait lies under the program's own region, unless that is a wait itself.
void WatchedProcess::note_wait_behind(const ThreadWatch::Behind& behind) {
  collector_.note_behind(behind);
  const auto part_of = [&](size_t slot) {
    return static_cast<uint8_t>(
        std::min(std::round(Naming::kFullSlot * behind.ns[slot] / (behind.slots[slot].ns + 1)),
                 Naming::kFullSlot));
  };
  std::map<const Region*, std::vector<uint8_t>> parts_in;
  for (size_t slot = 0; slot < behind.slots.size(); ++slot) {
    const std::optional<uint16_t> region = behind.slots[slot].region;
    const Region* own = own_region({.within = static_cast<int16_t>(region.value_or(kNoRegion))});
    const bool is_work = own != nullptr ? own->kind == RegionKind::kWork : region || is_sampled();
    if (!is_work || part_of(slot) == 0) continue;
    parts_in[own].resize(behind.slots.size());
    parts_in[own][slot] = part_of(slot);
  }
  for (const auto& [own, parts] : parts_in) {
    Name& wait = *names_.intern({inside(on_other_threads(), own)});
    names_.offer(wait, 1);
    // No marks are left of the first slot. Sampled functions share its waiting evenly.
    uncertainty_.add_range(wait, behind.error_ns + (own == nullptr ? behind.ns[0] : 0));
    const Share share{names_.id_of(wait),
                      own == nullptr ? static_cast<float>(parts[0] / Naming::kFullSlot) : 0};
    history_.settle(
        {own != nullptr ? static_cast<uint16_t>(own - own_regions_->data()) : kAllMeters,
         behind.begin_ns, behind.end_ns, Naming::Earlier::Kind::kBehind,
         std::make_shared<Split>(1, share), behind.slots.back().ns,
         std::make_shared<std::vector<uint8_t>>(parts.begin() + 1, parts.end())});
    has_new_history_ = true;
  }
}

// The program's own regions are exact, so no estimate may divide their time in the first slot.
// Those in which another thread's wait has ended since are undecided throughout it.
void WatchedProcess::note_unmarked_waits(const ThreadWatch::Behind& behind) {
  const int64_t end_ns = behind.end_of(0);
  if (behind.most_unmarked_ns <= kLeastShareOfWaits * behind.slots[0].ns ||
      end_ns <= history_.inherited().looked_ns)
    return;
  for (size_t region = 0; region < own_regions_->size(); ++region) {
    const Purpose place{.within = static_cast<int16_t>(region)};
    const Region* own = own_region(place);
    if (own == nullptr || own->kind != RegionKind::kWork ||
        (!threads_.had_answer_in(region) && behind.slots[0].region != region))
      continue;
    history_.settle({static_cast<uint16_t>(region), behind.begin_ns, end_ns,
                     Naming::Earlier::Kind::kInRegion, undecided_in("time", place)});
    has_new_history_ = true;
  }
}

// A meter that several callers may have shared is named after one of them. Its time since the look
// before is nobody's.
void WatchedProcess::note_mixed_callers() {
  const std::vector<uint64_t> mixed = paths_.take_mixed_instructions();
  for (size_t meter = 0; meter < profile_.uses().size() && !mixed.empty(); ++meter) {
    const Purpose& call = profile_.uses()[meter].purpose;
    if (!call.is_call() || call.is_call_on_one_path() || call.after >= kMaxSites ||
        std::ranges::count(mixed, uint64_t{file_->sites[call.after].pc}) == 0)
      continue;
    Name& name = *name_of({call.activity, call.call}, 0);
    names_.offer(name, 1);
    history_.settle({static_cast<uint16_t>(meter), looked_ns_ - static_cast<int64_t>(period_ns_),
                     looked_ns_, Naming::Earlier::Kind::kVisit, split_of(all_in(&name), name)});
    has_new_history_ = true;
  }
}

// Either end of a stall lies between two samples.
void WatchedProcess::note_stalls_amid_polls() {
  for (const auto& [stall, name] :
       collector_.take_stalls(looked_ns_ - static_cast<int64_t>(period_ns_))) {
    for (Name* own : {whole_of(name), name}) names_.offer(*own, stall.ns() / period_ns_);
    uncertainty_.add_range(*whole_of(name), 2 * static_cast<double>(collector_.period_ns()));
    history_.settle({stall.meter, stall.begin_ns, stall.end_ns, Naming::Earlier::Kind::kVisit,
                     split_of(all_in(name), *name)});
    has_new_history_ = true;
  }
}

bool WatchedProcess::has_untimed_polls() const {
  double ns = log_.purpose().has_untimed_polls() ? log_.present().ns() : 0;
  for (const Use& use : profile_.uses()) ns += use.purpose.has_untimed_polls() ? use.recent_ns : 0;
  return ns > kLeastDoubt * period_ns_;
}

// A pause that was spent in the queue for a core is named as the call around it is.
void WatchedProcess::note_lost_cores() {
  using Kind = Naming::Earlier::Kind;
  const uint64_t first = std::exchange(next_pause_, log_.count());
  has_lost_cores_ = false;
  if (!lost_cores_.has_polled()) return;
  std::bitset<kMaxMeters> calls;
  for (size_t meter = 0; meter < named_.size(); ++meter)
    calls[meter] = profile_.uses()[meter].is_call();
  // The pauses that are alike make one entry, or they would soon fill the history.
  std::map<std::tuple<uint16_t, std::optional<uint16_t>, bool>, std::vector<Naming::Earlier::Part>>
      alike;
  for (const Pause& pause : lost_cores_.find(log_.pauses_from(first, calls))) {
    if (pause.end_ns > history_.inherited().looked_ns)
      alike[{pause.call_meter, pause.work_meter, pause.is_undecided}].push_back(
          {pause.begin_ns, pause.end_ns});
  }
  std::map<uint16_t, double> paused_ns;  // By the meter of work.
  for (const auto& [key, parts] : alike) {
    const auto [call_meter, work_meter, is_undecided] = key;
    const int16_t within = profile_.uses()[call_meter].purpose.within;
    if (!work_meter && within == kNoRegion) continue;
    history_.settle({.meter = work_meter.value_or(within),
                     .begin_ns = parts.front().begin_ns,
                     .end_ns = parts.back().end_ns,
                     .kind = work_meter ? Kind::kVisit : Kind::kInRegion,
                     .split = is_undecided ? undecided_in("pauses", {.within = within})
                                           : naming_.meters[call_meter].split,
                     .parts = std::make_shared<std::vector<Naming::Earlier::Part>>(parts)});
    has_lost_cores_ = has_new_history_ = true;
    for (const auto& [begin_ns, end_ns] : std::span(parts).first(work_meter ? parts.size() : 0))
      paused_ns[*work_meter] += static_cast<double>(end_ns - begin_ns);
  }
  for (const auto& [meter, ns] : paused_ns) note_unlogged_pauses(first, meter, ns);
}

// The log goes round while the agent is away. What it has lost of a meter is undecided, if most of
// what it has left was no sure work.
void WatchedProcess::note_unlogged_pauses(uint64_t first, uint16_t meter, double paused_ns) {
  const int64_t logged_since_ns = log_.whole_since_ns(first);
  if (logged_since_ns == 0) return;
  double logged_ns = 0;
  for (const Span& visit : log_.visits_from(first, std::bitset<kMaxMeters>().set(meter)))
    logged_ns += visit.ns();
  if (2 * paused_ns < logged_ns) return;
  history_.settle({meter, looked_ns_ - static_cast<int64_t>(period_ns_), logged_since_ns,
                   Naming::Earlier::Kind::kVisit, undecided_in("pauses", {})});
}

}  // namespace laggard::paths
