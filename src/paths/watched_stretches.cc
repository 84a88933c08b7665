// The part of a WatchedProcess that finds the stretch, the phase and the name of each meter, from
// call paths alone.

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <iterator>
#include <utility>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

// A phase that has waited this long before another calls its routine keeps that time.
constexpr double kLongAloneNs = 0.25e9;

}  // namespace

// A call in one of the program's own regions ends no stretch, so the work outside them stays in the
// shared meter. No samples divide that, but the outermost function of any site holds all of it.
bool WatchedProcess::is_around_own_regions(const Purpose& purpose) const {
  return purpose == Purpose{} && !is_sampled() && file_->sites[0].return_addresses > 0;
}

// Making a name takes far longer than finding it, so one process does that for all.
Stretch& WatchedProcess::stretch_of(Purpose purpose, double ns) {
  const Region* own = own_region(purpose);
  const Name* phase =
      purpose.is_call_on_one_path() ? paths_.divide(purpose.after, ns).phase : nullptr;
  const std::string within = own != nullptr     ? own->name
                             : phase != nullptr ? phase->region.name
                                                : "";
  Stretch& stretch = host_.stretches[boost::hash_value(
      std::tuple(purpose.activity, purpose.call, within, paths_.key_of(purpose.before),
                 paths_.key_of(purpose.after)))];
  if (stretch.name == nullptr || ns > 2 * stretch.named_ns) {
    // Work that has not ended may go anywhere, as work that leads back may.
    if (purpose.after == kNoSite) purpose.after = purpose.before;
    stretch.name = name_of(purpose, ns);
    stretch.outer = name_of(purpose, ns, /*may_leave=*/purpose.activity == Activity::kWork);
    if (purpose.has_untimed_polls()) stretch.outer = names_.polling_in(*stretch.name);
    stretch.named_ns = ns;
  }
  return stretch;
}

Name* WatchedProcess::name_of(const Purpose& purpose, double ns, bool may_leave) {
  const Region* own = own_region(purpose);
  if (!purpose.is_call()) {
    Name name = own != nullptr ? Name{*own}
                               : paths_.name_of_stretch(purpose.before, purpose.after, may_leave);
    name.seen_ns = own != nullptr ? 0 : ns;
    return names_.intern(std::move(name));
  }
  const uint8_t number = purpose.call;
  if (number == kInterrupts) return names_.intern({inside(undecided("pauses"), own)});
  if (number >= std::size(kCallNames)) return names_.intern({other_region(RegionKind::kWait)});
  const Region call = purpose.activity == Activity::kUndecidedCall
                          ? undecided(kCallNames[number])
                          : Region{kCallNames[number], RegionKind::kWait};
  if (own != nullptr) return names_.intern({inside(call, own)});
  Name* wait = names_.intern(paths_.name_of_call(call, purpose.after, ns));
  Name* phase = purpose.is_call_on_one_path() ? paths_.divide(purpose.after, ns).phase : nullptr;
  return phase != nullptr ? names_.wait_in_phase(*wait, *phase) : wait;
}

// A phase that begins late must divide the waits soon, and reviews come ever more rarely.
bool WatchedProcess::has_rising_path() const {
  for (size_t meter = 0; meter < informed_.size(); ++meter) {
    const Meter& now = file_->meters[meter];
    if (now.purpose.is_call_on_one_path() && static_cast<double>(now.visits) > 2 * informed_[meter])
      return true;
  }
  return false;
}

void WatchedProcess::inform_phases() {
  paths_.count_calls();
  informed_.resize(profile_.uses().size());
  for (size_t meter = 0; meter < informed_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    const Meter& now = file_->meters[meter];
    const double total = use.is_call() ? static_cast<double>(now.visits)
                                       : static_cast<double>(now.ticks) * file_->ns_per_tick;
    const double more = total - std::exchange(informed_[meter], total);
    if (!use.is_call() && more > 0) paths_.count_work(use.purpose.before, use.purpose.after, more);
  }
  paths_.phases().add_time(
      static_cast<double>(looked_ns_ - std::exchange(informed_ns_, looked_ns_)));
}

void WatchedProcess::find_stretches() {
  std::vector<Use>& uses = profile_.uses();
  named_.resize(uses.size());
  naming_.meters.resize(uses.size());
  // A call's shared meter is for all paths that give it one name. The work that leads there shows
  // the main one.
  boost::container::flat_map<CallPaths::CallKey, std::pair<double, uint16_t>> main_paths;
  const auto main_path = [&](uint16_t site) -> auto& {
    return main_paths[paths_.key_of_call(site)];
  };
  for (const Use& work : uses) {
    if (const uint16_t site = work.purpose.after; !work.is_call() && site < kMaxSites)
      main_path(site) = std::max(main_path(site), {work.read_ns, site});
  }
  // An array on the stack, or a recursion, makes many sites of one path. Each of their meters alone
  // would have too few samples to differ from the host's.
  boost::container::flat_map<const Stretch*, uint16_t> leaders;
  for (size_t meter = 0; meter < uses.size(); ++meter) {
    Use& use = uses[meter];
    Purpose purpose = use.purpose;
    double ns = use.read_ns;
    if (is_around_own_regions(purpose)) purpose.before = purpose.after = 0;
    if (use.is_call() && !purpose.is_call_on_one_path() && purpose.after < kMaxSites &&
        (ns = main_path(purpose.after).first) > 0)
      purpose.after = main_path(purpose.after).second;
    Stretch& stretch = stretch_of(purpose, ns);
    if (use.is_call())
      place_undivided(meter, *(use.stretch != nullptr ? use.stretch : &stretch)->name,
                      purpose.after, ns);
    const uint16_t leader = use.is_call() || !given_shares_.empty()
                                ? meter
                                : leaders.emplace(&stretch, meter).first->second;
    log_.set_leader(meter, leader);
    naming_.meters[meter].leader = leader != meter ? std::optional(leader) : std::nullopt;
    if (std::exchange(use.stretch, &stretch) == &stretch) continue;
    named_[meter] = {};
    use.past = {};
    use.long_visits = {};
    use.present.evidence = {};
  }
}

// The plain name of a divided wait keeps its small phases, so it lies around them all. But if one
// phase had long been alone, the name has mostly that one's time.
void WatchedProcess::place_undivided(size_t meter, Name& wait, uint16_t site, double seen_ns) {
  if (wait.undivided != nullptr) return;
  const Use& use = profile_.uses()[meter];
  // Only an instruction's first site can have had the shared meter to itself.
  const CallPaths::Division first = paths_.divide(use.purpose.after, 0);
  const bool was_alone =
      first.around_all != nullptr && use.stretch != nullptr && use.read_ns >= kLongAloneNs;
  Name* parent = was_alone ? first.phase : paths_.divide(site, seen_ns).around_all;
  if (is_placed_[meter] == (parent != nullptr)) return;
  is_placed_.flip(meter);
  names_.place(wait, parent, was_alone ? use.read_ns : 0);
}

}  // namespace laggard::paths
