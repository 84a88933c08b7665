#include "paths/watched_process.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <iterator>
#include <utility>

#include "model/error.h"
#include "paths/note.h"
#include "recorder/process_numbers.h"

namespace laggard::paths {
namespace {

namespace fs = std::filesystem;

// A young process shows new paths all the time, and may soon be over.
constexpr int64_t kYouthNs = 1'000'000'000;
// While a process has more stacks to tell of than its file holds.
constexpr int64_t kHurriedLookNs = 25'000'000;
// Even a steady process has its names and the scheduler's counts reviewed this often.
constexpr int64_t kLongestReviewNs = 30'000'000'000;
// An estimate is renewed when its samples have grown by this share.
constexpr double kLeastNews = 0.25;
constexpr double kShortestUnusualNs = 50e6;
// A change matters from this share of a beat, and from so much on.
constexpr double kLeastChange = 0.02;
constexpr double kSmallestChangeNs = 10e6;
// A call that has lasted this long has its name before its end.
constexpr int64_t kLastingNs = 250'000'000;
// The agent's own thread sees its rows at about the time of a look.
constexpr int64_t kSameBeatNs = 50'000'000;

// From this share of a stretch on, sleep beside threads that were missed is probably their work.
constexpr double kLargeSleep = 0.2;
// A name that is small in the whole run still matters if it takes this much in one spell.
constexpr double kBurstNs = 60e6;
// The first moments of a run say little of what will matter, so shares are of at least this long.
constexpr int64_t kShortestRunNs = 10'000'000'000;
// A process with no more meters than this has a region for each call, however small.
constexpr size_t kFewMeters = 16;
// So has one with regions of its own, while the host has made fewer regions than this.
constexpr size_t kFewRegions = 32;
// A function should be divided among its callers if two have this share of the process's time in
// it.
constexpr double kLargeCallerShare = 0.04;
// The share may be that of a spell, from so much time on, since the root divides no part late.
constexpr double kLargeCallerNs = 0.5e9;

// A phase that has waited this long before another calls its routine keeps that time.
constexpr double kLongAloneNs = 0.25e9;

const Region* own_region(const Purpose& purpose, const std::vector<Region>& own_regions) {
  const auto number = static_cast<size_t>(purpose.within);
  return number < own_regions.size() && !own_regions[number].name.empty() ? &own_regions[number]
                                                                          : nullptr;
}

Region wait_in(const std::string& call, const Region* own) {
  return own != nullptr ? Region{call + " in " + own->name, RegionKind::kWait, own->name}
                        : Region{call, RegionKind::kWait};
}

int open_path_file(const fs::path& path) {
  std::error_code absent;
  PathFilePlace place{};
  if (fs::file_size(path, absent) != sizeof place)
    return open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW);
  std::ifstream(path).read(reinterpret_cast<char*>(&place), sizeof place);
  const fs::path held = fmt::format("/proc/{}/fd/{}", number_here(place.process, place.process.pid),
                                    place.descriptor);
  // The program may have closed it, and given its number to a file of its own.
  return fs::read_symlink(held, absent).native().starts_with("/memfd:paths")
             ? open(held.c_str(), O_RDWR | O_CLOEXEC)
             : -1;
}

std::shared_ptr<PathFile> map_file(const fs::path& path) {
  const Descriptor file(open_path_file(path));
  void* memory =
      lseek(file.get(), 0, SEEK_END) == sizeof(PathFile)
          ? mmap(nullptr, sizeof(PathFile), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
          : MAP_FAILED;
  if (memory == MAP_FAILED) throw Error("cannot map {}", path.string());
  std::shared_ptr<PathFile> mapped(static_cast<PathFile*>(memory),
                                   [](PathFile* own) { munmap(own, sizeof *own); });
  if (mapped->magic != kPathFileMagic) throw Error("{} is of another release", path.string());
  return mapped;
}

// That is the time off the processor, and what no function has.
void give_unseen_time(ByName& shares, Name* taker) {
  double unseen = 0;
  for (auto& [name, share] : shares) {
    if (name == nullptr || name->region.nature == Nature::kOffProcessor)
      unseen += std::exchange(share, 0);
  }
  shares[taker] += unseen;
}

}  // namespace

WatchedProcess::WatchedProcess(std::shared_ptr<Exchange> exchange, Host& host)
    : exchange_(std::move(exchange)),
      file_(map_file(exchange_->path_file)),
      pid_(number_here(file_->process, file_->process.pid)),
      thread_(number_here(file_->process, file_->thread)),
      host_(host),
      names_(host.names),
      log_(*file_),
      threads_(*file_, log_, pid_, thread_),
      paths_(*file_, with_suffix(exchange_->path_file, kMapsSuffix), pid_, host.programs, names_),
      collector_(*file_, thread_, log_, paths_, names_, host.epoll),
      history_(with_suffix(exchange_->path_file, kHistorySuffix), names_),
      profile_(*file_, log_, collector_, threads_.idleness(), history_.inherited()),
      given_shares_(exchange_->given_shares ? exchange_->given_shares(exchange_->path_file, names_)
                                            : std::map<uint16_t, ByName>()),
      looked_ns_(file_->opened_ns) {}

void WatchedProcess::look() {
  lost_cores_.watch_if_needed(clock_ns(CLOCK_MONOTONIC));
  std::unique_lock lock(exchange_->mutex);
  bool has_new_paths =
      std::exchange(own_regions_, exchange_->own_regions) != exchange_->own_regions;
  ended_ = all_are_due_ = exchange_->ended;
  exchange_->has_called_finalize = file_->has_called_finalize != 0;
  history_.forget_before(exchange_->released_ns);
  const int open_region = exchange_->open_region;
  lock.unlock();
  has_more_stacks_ = file_->stacks_copied - file_->stacks_unwound >= kStackCopies / 2;
  // Stacks that were copied before a library was replaced need the map as it was.
  const bool is_replaced = paths_.has_replaced_code();
  has_new_paths |= std::exchange(has_new_paths_, false);
  has_new_paths |= paths_.unwind_new_sites();
  collector_.take();
  collector_.rest_idle_threads();
  if (is_replaced || paths_.has_replaced_code()) profile_.note_replaced_code();
  has_new_paths |= paths_.unwind_new_sites();
  period_ns_ = static_cast<double>(log_.now_ns() - std::exchange(looked_ns_, log_.now_ns()));
  profile_.find_meters();
  const bool is_reviewed =
      ended_ ||
      looked_ns_ - reviewed_ns_ >= std::min(reviewed_ns_ - file_->opened_ns, kLongestReviewNs);
  if (is_reviewed) reviewed_ns_ = looked_ns_;
  has_news_ = is_reviewed;
  const bool has_new_meters = named_.size() != profile_.uses().size();
  if (has_new_paths || is_reviewed || has_new_meters || has_rising_path()) inform_phases();
  const bool has_new_phases =
      std::exchange(phases_version_, paths_.phases().version()) != paths_.phases().version();
  if (has_new_paths || is_reviewed || has_new_meters || has_new_phases) find_stretches();
  const bool is_calm = profile_.read_meters(std::max(kLeastChange * period_ns_, kSmallestChangeNs));

  threads_.look_at_others(open_region, collector_.take_sightings());
  // Reading the scheduler's counts would be half of a look.
  if (!is_calm || is_reviewed || doubt_ >= kLeastDoubt || others_wait() ||
      threads_.idleness().asleep_ns() + threads_.idleness().queued_ns() > kSmallestChangeNs)
    note_idleness();
  samples_a_ns_ =
      collector_.samples_due(looked_ns_ - static_cast<int64_t>(period_ns_), looked_ns_) /
      (period_ns_ + 1);
  const Purpose open{.before = log_.purpose().before};
  profile_.credit_samples(
      static_cast<double>(collector_.period_ns()) / static_cast<double>(host_.thin_period_ns),
      stretch_of(open, 0));
}

// Code that has been replaced must be noted first, which takes a look.
bool WatchedProcess::tell_paths_apart() {
  const uint32_t copied = file_->stacks_copied;
  if (std::exchange(stacks_seen_, copied) == copied) return false;
  if (!paths_.has_replaced_code()) has_new_paths_ |= paths_.unwind_new_sites();
  return true;
}

// A call in one of the program's own regions ends no stretch, so the work outside them stays in the
// shared meter. No samples divide that, but the outermost function of any site holds all of it.
bool WatchedProcess::is_around_own_regions(const Purpose& purpose) const {
  return purpose == Purpose{} && !is_sampled() && file_->sites[0].return_addresses > 0;
}

// Making a name takes far longer than finding it, so one process does that for all.
Stretch& WatchedProcess::stretch_of(Purpose purpose, double ns) {
  const Region* own = own_region(purpose, *own_regions_);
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
    stretch.named_ns = ns;
  }
  return stretch;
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

void WatchedProcess::note_idleness() {
  double in_calls_ns = 0;
  for (const Use& use : profile_.uses()) in_calls_ns += use.is_call() ? use.ns : 0;
  if (const auto behind = threads_.read_counts(in_calls_ns)) note_wait_behind(*behind);
}

// As with a call, the wait lies under the program's own region, unless that is a wait itself.
void WatchedProcess::note_wait_behind(const ThreadWatch::Behind& behind) {
  collector_.note_behind(behind);
  std::map<const Region*, std::vector<uint8_t>> parts_in;
  for (size_t slot = 0; slot < behind.slots.size(); ++slot) {
    const std::optional<uint16_t> region = behind.slots[slot].region;
    const Region* own =
        own_region({.within = static_cast<int16_t>(region.value_or(kNoRegion))}, *own_regions_);
    const bool is_work = own != nullptr ? own->kind == RegionKind::kWork : region || is_sampled();
    const int64_t part =
        std::lround(Naming::kFullSlot * behind.ns[slot] / (behind.slots[slot].ns + 1));
    if (!is_work || part == 0) continue;
    parts_in[own].resize(behind.slots.size());
    parts_in[own][slot] = static_cast<uint8_t>(std::min<double>(part, Naming::kFullSlot));
  }
  for (const auto& [own, parts] : parts_in) {
    Name& wait = *names_.intern({wait_in(kOnOtherThreads, own)});
    names_.offer(wait, 1);
    uncertainty_.add_range(wait, behind.error_ns);
    if (own != nullptr) uncertainty_.add_range(*names_.intern({*own}), behind.error_ns);
    const Share share{names_.id_of(wait), static_cast<float>(parts[0] / Naming::kFullSlot)};
    history_.settle(
        {own != nullptr ? static_cast<uint16_t>(own - own_regions_->data()) : kAllMeters,
         behind.begin_ns, behind.end_ns, Naming::Earlier::Kind::kBehind,
         std::make_shared<Split>(1, share), behind.slots.back().ns,
         std::make_shared<std::vector<uint8_t>>(parts.begin() + 1, parts.end())});
    has_new_history_ = true;
  }
}

// Those pauses are named as the call around them is.
void WatchedProcess::note_lost_cores() {
  using Kind = Naming::Earlier::Kind;
  const uint64_t first = std::exchange(next_pause_, log_.count());
  has_lost_cores_ = false;
  if (!lost_cores_.is_watching()) return;
  std::bitset<kMaxMeters> calls;
  for (size_t meter = 0; meter < named_.size(); ++meter)
    calls[meter] = profile_.uses()[meter].is_call();
  for (const Pause& pause : lost_cores_.find(log_.pauses_from(first, calls))) {
    const int16_t within = profile_.uses()[pause.call_meter].purpose.within;
    if (!pause.work_meter && within == kNoRegion) continue;
    history_.settle({pause.work_meter.value_or(within), pause.begin_ns, pause.end_ns,
                     pause.work_meter ? Kind::kVisit : Kind::kBehind,
                     naming_.meters[pause.call_meter].split});
    has_lost_cores_ = has_new_history_ = true;
  }
}

bool WatchedProcess::sleeps() const {
  return threads_.idleness().asleep_ns() > kLeastDoubt * period_ns_ &&
         !collector_.is_memory_refused();
}

bool WatchedProcess::is_in_unusual_visit() {
  if (collector_.period_ns() == 0) return false;
  log_.refresh();
  const Span visit = log_.present();
  if (log_.purpose().activity == Activity::kCall || visit.ns() < kShortestUnusualNs) return false;
  if (visit.meter >= profile_.uses().size()) return true;
  const Use& use = profile_.uses()[visit.meter];
  return visit.ns() * use.visits >= 2 * use.ns;
}

// The visits of a program with regions of its own take in those regions' time.
void WatchedProcess::sample_every(int64_t period_ns) {
  collector_.set_period(!own_regions_->empty() ? 0 : period_ns);
}

Name* WatchedProcess::name_of(const Purpose& purpose, double ns, bool may_leave) {
  const Region* own = own_region(purpose, *own_regions_);
  if (purpose.activity != Activity::kCall) {
    Name name = own != nullptr ? Name{*own}
                               : paths_.name_of_stretch(purpose.before, purpose.after, may_leave);
    name.seen_ns = own != nullptr ? 0 : ns;
    return names_.intern(std::move(name));
  }
  if (purpose.call >= std::size(kCallNames))
    return names_.intern({other_region(RegionKind::kWait)});
  const std::string call = kCallNames[purpose.call];
  if (own != nullptr) return names_.intern({wait_in(call, own)});
  Name* wait = names_.intern(paths_.name_of_call(call, purpose.after, ns));
  Name* phase = purpose.is_call_on_one_path() ? paths_.divide(purpose.after, ns).phase : nullptr;
  return phase != nullptr ? names_.wait_in_phase(*wait, *phase) : wait;
}

// A region has one nature. Where that must tell of a GPU, another region says what was refused.
void WatchedProcess::mark_unsampled(Name& function) {
  if (!collector_.is_refused() && !collector_.is_memory_refused()) return;
  Name* refused = &function;
  if (collector_.is_refused() && gpu_use_.is_found(pid_, looked_ns_ - file_->opened_ns)) {
    names_.mark(function, Nature::kBesideGpu);
    refused = names_.intern({other_region(RegionKind::kWork)});
    names_.offer(*refused, 1);
  }
  names_.mark(*refused,
              collector_.is_memory_refused() ? Nature::kUnreadMemory : Nature::kUnsampled);
}

SharedSplit WatchedProcess::split_of(ByName shares, Name& outer) {
  if (const double unexplained = shares[nullptr]; unexplained > 0) {
    shares[&outer] += unexplained;
    mark_unsampled(outer);
  }
  Split split;
  std::optional<Share> behind;
  for (const auto& [name, part] : shares) {
    if (name == nullptr || !(part > 0)) continue;
    const Share share{names_.id_of(*name), static_cast<float>(part)};
    is_behind(name->region) ? void(behind = share) : split.push_back(share);
  }
  std::ranges::sort(split, std::greater(), &Share::part);
  if (behind) split.push_back(*behind);
  if (split.empty()) return split_of(all_in(nullptr), outer);  // The time must go somewhere.
  return std::make_shared<Split>(std::move(split));
}

SharedSplit WatchedProcess::name_spell(const Spell& spell, const Use* use, Doubt& doubt) {
  Stretch& stretch = *(spell.stretch != nullptr || use == nullptr ? spell.stretch : use->stretch);
  const bool is_call = use != nullptr && use->is_call();
  if (!stretch.split)
    stretch.split = split_of(is_call ? all_in(stretch.name) : stretch.usual.shares, *stretch.outer);
  if (const auto rest = stretch.usual.shares.find(nullptr); rest != stretch.usual.shares.end())
    doubt.unexplained = rest->second;
  if (is_call || spell.ns < kSmallestChangeNs) return stretch.split;

  Profile profile =
      stretch.estimate(use != nullptr ? use->past.evidence : Evidence{}, spell, names_);
  doubt = profile.doubt;
  for (const auto& [name, share] : profile.shares) {
    if (name != nullptr && name->region.nature == Nature::kOffProcessor &&
        name->made_by != nullptr && share > kLargeSleep && collector_.misses_threads() &&
        !others_wait())
      names_.mark(*name->made_by, Nature::kUnsampledThreads);
  }
  if (collector_.omits_kernel() && spell.evidence.has_run_unseen(threads_.works_in_kernel()))
    names_.mark(*stretch.outer, Nature::kUnsampledKernel);
  // Earlier releases did not time naps. They are what samples have not seen running between polls.
  if (use != nullptr && use->purpose.activity == Activity::kBetweenPolls &&
      (!threads_.idleness().is_known() ||
       spell.evidence.asleep > kAlike * spell.evidence.expected)) {
    Purpose poll = use->purpose;
    poll.activity = Activity::kCall;
    give_unseen_time(profile.shares, name_of(poll, 0));
  }
  // With no count and no sight of its own, what passes for sleep may have been a queue for a core.
  if (!threads_.idleness().is_known() && spell.evidence.blocked.empty())
    give_unseen_time(profile.shares, nullptr);
  doubt.unexplained += profile.shares[nullptr];
  if (const double behind = spell.share_behind(); behind > 0) {
    for (double* share : {&doubt.unnamed, &doubt.error, &doubt.unexplained}) *share *= 1 - behind;
    // Visits that are shorter than a slot get some of their neighbours' waiting.
    const double likely = behind * spell.evidence.lacking_of_behind();
    for (auto& [name, share] : profile.shares) share *= 1 - likely;
    profile.shares[names_.intern({wait_in(kOnOtherThreads, nullptr)})] = likely;
  }
  SharedSplit split = split_of(std::move(profile.shares), *stretch.outer);
  const int64_t end_ns = use != nullptr && &spell == &use->present ? looked_ns_ : spell.span.end_ns;
  const auto lasted_ns =
      static_cast<double>(end_ns - std::max(spell.span.begin_ns, file_->opened_ns) + 1);
  for (const auto& [id, part] : *split) {
    if (part * spell.ns < kBurstNs) continue;
    for (Name* name : {whole_of(&names_.with_id(id)), &names_.with_id(id)})
      names_.offer(*name, std::min(1.0, part * spell.ns / lasted_ns));
  }
  return split;
}

// The samples of usual visits are counted look by look. But their rows go by the spell's last
// split.
void WatchedProcess::count_error(const Spell& spell, Uncertainty& uncertainty) {
  uncertainty.add(spell.span.meter, *spell.split, spell.ns,
                  spell.is_one_visit ? spell.evidence.expected + spell.evidence.behind : INFINITY,
                  spell.unexplained, names_);
  if (!spell.is_one_visit) return;
  Booking booking{spell.ns};
  booking.allow(shares_by_function(*spell.split, names_));
  uncertainty.add_booked(booking);
}

// The spells that it overlaps count by their lengths.
ByName WatchedProcess::shares_of(const Span& span) {
  ByName shares;
  double left = 1;
  const auto add = [&](const Split& split, double weight) {
    for (const auto& [name, share] : shares_by_function(split, names_))
      shares[name] += weight * share;
    left -= weight;
  };
  for (const Spell& spell : profile_.unsettled()) {
    const Span both{span.meter, std::max(span.begin_ns, spell.span.begin_ns),
                    std::min(span.end_ns, spell.span.end_ns)};
    if (!spell.is_one_visit && spell.span.meter == span.meter && both.ns() > 0)
      add(*spell.split, both.ns() / span.ns());
  }
  if (left > 0) add(*naming_.meters[span.meter].split, left);
  return shares;
}

// A row goes by the split that holds when it is sent, which may be that of any look until then.
void WatchedProcess::follow_unsent() {
  std::erase_if(unsent_, [&](Unsent& time) {
    if (has_news_ || time.booking.shares.empty()) time.booking.allow(shares_of(time.span));
    const bool is_sent = time.span.end_ns <= std::max(good_through_ns_, looked_ns_ - kSettlingNs);
    if (is_sent) uncertainty_.add_booked(time.booking);
    return is_sent;
  });
  if (doubt_ < kLeastDoubt) good_through_ns_ = looked_ns_;
}

void WatchedProcess::state_errors() {
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    if (use.is_call() || use.purpose.within != kNoRegion) continue;
    uncertainty_.add(meter, *naming_.meters[meter].split, use.recent_ns,
                     samples_a_ns_ * use.recent_ns, named_[meter].doubt.unexplained, names_);
    if (use.recent_ns > 0)
      unsent_.push_back(
          {{static_cast<uint16_t>(meter), profile_.credited_before_ns(), profile_.credited_ns()},
           {use.recent_ns}});
  }
  follow_unsent();
  if (!has_news_) return;
  Uncertainty so_far = uncertainty_;
  for (const Unsent& time : unsent_) so_far.add_booked(time.booking);
  for (const Spell& spell : profile_.unsettled()) count_error(spell, so_far);
  so_far.report(names_, profile_.sampled());
}

void WatchedProcess::name_earlier() {
  using Kind = Naming::Earlier::Kind;
  const auto earlier_of = [](const Spell& spell) {
    return Naming::Earlier{spell.span.meter, spell.span.begin_ns, spell.span.end_ns,
                           spell.is_one_visit ? Kind::kVisit : Kind::kSpell, spell.split};
  };
  if (const std::optional<uint16_t> meter = profile_.meter_of_ended_visit())
    history_.learn_meter(*meter);
  if (profile_.was_no_visit()) history_.learn_meter(kSignpost);
  for (Spell& spell : profile_.unsettled()) {
    Doubt doubt;
    spell.split = name_spell(
        spell, spell.is_unfinished ? nullptr : &profile_.uses()[spell.span.meter], doubt);
    spell.unexplained = doubt.unexplained;
    if (spell.is_one_visit && spell.span.end_ns > looked_ns_ - kSettlingNs)
      doubt_ += std::max(doubt.unnamed, doubt.error) * spell.ns /
                std::min<double>(kSettlingNs, 2 * period_ns_);
    has_new_history_ = true;
  }
  for (const Spell& spell : profile_.take_settled()) {
    history_.settle(earlier_of(spell));
    count_error(spell, uncertainty_);
  }
  std::vector<Naming::Earlier> unsettled;
  for (const Spell& spell : profile_.unsettled()) unsettled.push_back(earlier_of(spell));

  const Span present = log_.present();
  has_news_ |= std::exchange(naming_.stuck_in, std::nullopt).has_value();
  if (log_.purpose().activity == Activity::kCall &&
      present.ns() >= std::min<double>(period_ns_, kLastingNs)) {
    Name* call = name_of(log_.purpose(), 0);
    names_.offer(*call, 1);
    naming_.stuck_in = names_.id_of(*call);
    const auto since_ns = std::max(present.begin_ns, looked_ns_ - static_cast<int64_t>(period_ns_));
    const SharedSplit split = split_of(all_in(call), *call);
    history_.settle({present.meter, since_ns, looked_ns_, Kind::kVisit, split});
    has_new_history_ = true;
  }
  if (!has_new_history_) return;
  has_new_history_ = !unsettled.empty();  // They may have been taken back by the next look.
  naming_.earlier = history_.with(unsettled);
  has_news_ = true;
}

// Visits that nobody sampled are divided as before, and what they took beyond that is unexplained.
void WatchedProcess::bridge_absence() {
  const History::Progress& inherited = history_.inherited();
  const size_t meters = std::min(inherited.meters.size(), profile_.uses().size());
  for (size_t meter = 0; meter < meters && inherited.looked_ns != INT64_MAX; ++meter) {
    const Use& use = profile_.uses()[meter];
    const double usual_ns = inherited.meters[meter].visit_ns * use.recent_visits;
    const double known =
        use.is_call() || use.recent_ns <= (1 + kAlike) * usual_ns ? 1 : usual_ns / use.recent_ns;
    ByName shares = all_in(nullptr, 1 - known);
    for (const auto& [id, part] : *inherited.meters[meter].split)
      shares[&names_.with_id(id)] += known * part;
    history_.bridge(meter, split_of(std::move(shares), *use.stretch->outer),
                    ended_ ? INT64_MAX : looked_ns_);
  }
}

void WatchedProcess::save_history() {
  if (!has_news_) return;
  History::Progress progress{looked_ns_, profile_.credited_ns(), log_.count()};
  for (size_t meter = 0; meter < naming_.meters.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    const double visit_ns = use.present.visits > 0 ? use.present.ns / use.present.visits : 0;
    progress.meters.push_back(
        {use.read_ns, use.read_visits, visit_ns, naming_.meters[meter].split});
  }
  history_.save(naming_, progress, ended_);
}

void WatchedProcess::offer_names() {
  const auto age_ns = static_cast<double>(looked_ns_ - file_->opened_ns);
  const double run_ns = std::max<double>(age_ns, ended_ ? 1 : kShortestRunNs);
  ByName shares;
  ByName large_in_spell;
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    const auto spell_ns = static_cast<double>(looked_ns_ - use.present.span.begin_ns);
    const double share =
        std::max(use.ns / run_ns,
                 use.is_call() && use.recent_ns >= kBurstNs ? use.recent_ns / period_ns_ : 0);
    for (const auto& [id, part] : *naming_.meters[meter].split) {
      Name& name = names_.with_id(id);
      shares[&name] += part * share;
      if (name.whole != nullptr) shares[name.whole] += part * share;
      if (name.undivided != nullptr && !name.number) shares[name.undivided] += part * share;
      if (part * use.present.ns >= std::max(kLargeCallerNs, kLargeCallerShare * spell_ns))
        ++large_in_spell[&name];
    }
    // The function of a stretch counts all the time in it, however little is its own.
    if (use.purpose.activity == Activity::kWork && use.purpose.after != kNoSite &&
        !collector_.runs_python())
      shares[use.stretch->name] += share;
    if (is_around_own_regions(use.purpose)) shares[use.stretch->outer] = 1;
  }
  const bool is_too_early = doubt_ >= kLeastDoubt && 2 * age_ns < kSettlingNs && !ended_;
  const auto meters = static_cast<size_t>(std::ranges::count_if(
      profile_.uses(), [](const Use& use) { return !use.purpose.is_call_on_one_path(); }));
  ByName large_callers;
  for (const auto& [name, share] : shares) {
    const bool is_wanted = name->region.kind == RegionKind::kWait && name->undivided == nullptr &&
                           (meters <= kFewMeters ||
                            (!name->region.parent.empty() && names_.region_count() < kFewRegions));
    if (name->whole == nullptr) names_.offer(*name, is_wanted ? 1 : std::min(share, 1.0));
    const bool is_large =
        share * run_ns >= kLargeCallerShare * age_ns || large_in_spell.contains(name);
    if (name->whole != nullptr && is_large && !is_too_early) ++large_callers[name->whole];
  }
  for (const auto& [name, share] : shares) {
    if (name->whole == nullptr) continue;
    names_.offer(*name, share);
    if (large_callers[name->whole] > 1) names_.want(*name, share * run_ns);
  }
}

void WatchedProcess::name_meters() {
  if (!naming_.regions) bridge_absence();
  doubt_ = 0;
  double error = 0;
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    const Spell& spell = use.present;
    Named& named = named_[meter];
    if (const std::optional<uint16_t> leader = naming_.meters[meter].leader) {
      naming_.meters[meter].split = naming_.meters[*leader].split;
      naming_.meters[meter].unexplained = naming_.meters[*leader].unexplained;
      named = {};
      continue;
    }
    use.stretch->renew(ended_ ? 0 : kLeastNews);
    const bool is_in_doubt = named.doubt.unnamed * use.recent_ns > kSmallestChangeNs;
    if (all_are_due_ || is_in_doubt || named.version != use.stretch->version ||
        (!use.is_call() &&
         (named.begin_ns != spell.span.begin_ns ||
          std::abs(spell.evidence.expected - named.samples) > 1 + kLeastNews * named.samples))) {
      named = {use.stretch->version, spell.span.begin_ns, spell.evidence.expected};
      naming_.meters[meter].split = name_spell(spell, &use, named.doubt);
      if (const auto given = given_shares_.find(meter);
          given != given_shares_.end() && !use.is_call())
        naming_.meters[meter].split = split_of(given->second, *use.stretch->outer);
      naming_.meters[meter].unexplained.reset();
      if (!use.is_call() && named.doubt.unexplained > 0) {
        naming_.meters[meter].unexplained = {names_.id_of(*use.stretch->outer),
                                             static_cast<float>(named.doubt.unexplained)};
      }
      has_news_ = true;
    }
    if (use.is_call() && use.visits > 0) {
      const auto ticks = static_cast<double>(file_->meters[meter].shortest_ticks);
      naming_.meters[meter].calls = {static_cast<uint64_t>(use.visits),
                                     static_cast<int64_t>(ticks * file_->ns_per_tick)};
    }
    has_news_ |= use.is_call() && !use.stretch->name->number && use.recent_ns >= kBurstNs;
    const bool can_be_sampled = use.recent_ns > 2 * kShortestLoggedVisitNs * use.recent_visits;
    const double share =
        can_be_sampled && use.purpose.activity == Activity::kWork ? use.recent_ns / period_ns_ : 0;
    doubt_ += named.doubt.unnamed * share;
    error = std::max(error, std::max(named.doubt.error,
                                     use.stretch->usual.doubt.error * (1 - spell.share_behind())) *
                                share);
  }
  doubt_ = std::max(doubt_, error);
  note_lost_cores();
  name_earlier();
  state_errors();
  if (collector_.period_ns() == 0) doubt_ = 0;
  if (has_news_) offer_names();
}

int64_t WatchedProcess::hand_over() {
  const SharedList regions = naming_.regions;
  names_.describe(naming_);
  // Work has its meter only when it has ended.
  const bool works = log_.purpose().activity != Activity::kCall && own_regions_->empty();
  const std::lock_guard lock(exchange_->mutex);
  if (has_news_ || naming_.regions != regions)
    exchange_->naming = std::make_shared<Naming>(naming_);
  if (doubt_ < kLeastDoubt)
    exchange_->good_through_ns = (works ? log_.present().begin_ns : looked_ns_) +
                                 (others_wait() || has_lost_cores_ ? 0 : kSameBeatNs);
  if (ended_) exchange_->good_through_ns = INT64_MAX;
  const int64_t age_ns = looked_ns_ - file_->opened_ns;
  if (has_more_stacks_) return kHurriedLookNs;
  return age_ns < kYouthNs ? std::max(age_ns, 2 * kHurriedLookNs) : INT64_MAX;
}

}  // namespace laggard::paths
