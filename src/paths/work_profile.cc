#include "paths/work_profile.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace laggard::paths {
namespace {

// A long visit lasts this many usual ones, and long enough to be a finding by itself.
constexpr double kLongVisitFactor = 4;
constexpr double kShortestLongVisitNs = 50e6;
constexpr double kLongFirstVisitNs = 1e9;
// A visit that goes on for the first of these may outlast its rows' wait, and after the second it
// has. From then on it is named by itself, however usual it turns out to be.
constexpr double kUnfinishedNs = 0.3e9;
constexpr double kAlwaysLongNs = kSettlingNs - 0.1e9;
// A visit that goes on is cut into parts with so many samples, since its work may change.
constexpr double kSamplesOfPart = 200;
// With so many in each, samples cannot keep step with visits.
constexpr double kSamplesOfEvenVisit = 5;
// The log can place a change if it has this share of the visits.
constexpr double kWellLogged = 0.9;
// Other stretches can speak for one if they take this share of its time.
constexpr double kLeastWitness = 0.05;
// Even time that was not sampled must tell how long its visits were.
constexpr double kLeastRate = 1e-15;

}  // namespace

WorkProfile::WorkProfile(const PathFile& file, const VisitLog& log, SampleCollector& collector,
                         const Idleness& idleness, const History::Progress& inherited)
    : file_(file),
      log_(log),
      collector_(collector),
      idleness_(idleness),
      next_visit_(inherited.visits_logged),
      credited_ns_(std::max(file.opened_ns, inherited.credited_ns)) {
  for (const History::Progress::Meter& meter : inherited.meters) {
    if (uses_.size() < kMaxMeters)
      uses_.push_back({file.meters[uses_.size()].purpose, meter.ns, meter.visits});
  }
}

void WorkProfile::find_meters() {
  const size_t used = std::min(file_.meters_used.load(std::memory_order_acquire), kMaxMeters);
  while (uses_.size() < used) uses_.push_back({file_.meters[uses_.size()].purpose});
  read_.clear();
  for (const Meter& meter : std::span(file_.meters).first(uses_.size())) {
    read_.emplace_back(static_cast<double>(meter.ticks) * file_.ns_per_tick,
                       static_cast<double>(meter.visits));
  }
}

bool WorkProfile::read_meters(double least_ns) {
  least_ns_ = least_ns;
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    Use& use = uses_[meter];
    const auto [ns, visits] = read_[meter];
    use.recent_ns = use.recent_visits = 0;
    Use& leader = uses_[log_.leader_of(meter)];
    leader.recent_ns += ns - std::exchange(use.read_ns, ns);
    leader.recent_visits += visits - std::exchange(use.read_visits, visits);
  }
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    Use& use = uses_[meter];
    use.ns += use.recent_ns;
    use.visits += use.recent_visits;
    const double excess_ns = use.present.excess_ns(use.recent_ns, use.recent_visits);
    changed_[meter] = !use.is_call() && (last_goes_on_ || std::abs(excess_ns) >= least_ns);
  }
  return changed_.none() && log_.present().ns() < kShortestLongVisitNs;
}

bool WorkProfile::stands_out(const Span& visit) const {
  if (visit.ns() < kShortestLongVisitNs || visit.meter >= uses_.size()) return false;
  const Use& use = uses_[visit.meter];
  const double others = use.visits - 1;
  return visit.ns() >=
         std::min(kAlwaysLongNs, others > 0 ? kLongVisitFactor * (use.ns - visit.ns()) / others
                                            : kLongFirstVisitNs);
}

// The clock's rate moves a moment by some microseconds from look to look.
bool WorkProfile::goes_on_in(const Span& visit) const {
  if (!last_goes_on_) return false;
  const int64_t seen_ns = unsettled_.back().span.end_ns;
  return visit.begin_ns < seen_ns - static_cast<int64_t>(kUnfinishedNs / 2) &&
         visit.end_ns > seen_ns - static_cast<int64_t>(kUnfinishedNs / 2);
}

void WorkProfile::take_as_usual(const Span& visit) {
  Evidence& early = uses_[visit.meter].early;
  for (; !unsettled_.empty() && unsettled_.back().span.meter == kUnknownMeter;
       unsettled_.pop_back()) {
    early.add(unsettled_.back().evidence);
    uses_[visit.meter].early_behind_ns += unsettled_.back().share_behind() * unsettled_.back().ns;
  }
  early.expected = early.behind = early.certain = early.visits = early.paced = 0;
  last_goes_on_ = false;
}

// Nothing tells sleep from a queue for a core then. But a queue spares some visits, so a process
// whose shortest has no room for sleep is taken to have had none.
double WorkProfile::uncounted_sleep_ns(uint16_t meter, double ns, double visits,
                                       const Profile& usual) const {
  const double most_ns = usual.most_asleep_ns(ns, visits);
  if (visits <= 1 || meter >= uses_.size()) return most_ns;
  const double shortest_ns =
      static_cast<double>(file_.meters[meter].shortest_ticks) * file_.ns_per_tick;
  const double sure_ns = usual.most_asleep_ns(shortest_ns * visits, visits);
  return 2 * sure_ns < most_ns ? sure_ns : most_ns;
}

// The scheduler counts for a whole look. What its usual visits do not explain lay in the long ones.
void WorkProfile::share_among_long(std::span<const Span> logged, double present_ns) {
  double long_ns = present_ns;
  double asleep_ns = idleness_.asleep_at_work_ns();
  double queued_ns = idleness_.queued_ns();
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    const Use& use = uses_[meter];
    double ns = use.recent_ns;
    double visits = use.recent_visits;
    for (const Span& visit : logged.first(changed_[meter] ? logged.size() : 0)) {
      if (visit.meter != meter || !stands_out(visit)) continue;
      long_ns += new_part_of(visit).ns();
      ns -= visit.ns();
      visits -= 1;
    }
    const double usual_ns = std::min(visits * use.stretch->usual.visit_ns, ns);
    if (use.is_call() || !(usual_ns > 0)) continue;
    asleep_ns -= usual_ns * use.stretch->usual.share_asleep();
    queued_ns -= std::min(ns - usual_ns, ns * (1 - idleness_.share_running_of_awake()));
  }
  long_asleep_ = std::clamp(asleep_ns / (long_ns + 1), 0.0, 1.0);
  sleep_in_long_ = long_asleep_ * long_ns / (idleness_.asleep_at_work_ns() + 1);
  long_queued_ = std::clamp(queued_ns / (long_ns + 1), 0.0, 1.0);
}

// Visits that took longer while the process queued for a core were the ones that queued.
double WorkProfile::queued_in(double ns, double behind_ns, double usual_ns, bool is_long) const {
  const double awake_ns = std::max(ns - behind_ns - (is_long ? long_asleep_ * ns : 0), 0.0);
  const double like_all_ns = ns * (1 - idleness_.share_unqueued());
  const double queues = 1 - idleness_.share_running_of_awake();
  const double even_ns = is_long ? std::min(like_all_ns, queues * awake_ns)
                                 : std::lerp(like_all_ns, queues * awake_ns, sleep_in_long_);
  const double most_ns = is_long ? long_queued_ * ns : idleness_.queued_ns();
  return std::max(even_ns, usual_ns > 0 ? std::min(awake_ns - usual_ns, most_ns) : 0);
}

Evidence WorkProfile::gather(Span span, double ns, double visits, const Stretch& stretch,
                             bool is_long, double behind_ns) {
  span.end_ns = std::max(span.end_ns, span.begin_ns);  // They may be two readings of one moment.
  behind_ns = std::min(behind_ns + collector_.take_behind_ns(span), (1 - kLeastWork) * ns);
  const int64_t logged_ns =
      std::clamp(log_.whole_since_ns(next_visit_), span.begin_ns, span.end_ns);
  const double rate =
      std::max(collector_.samples_due(logged_ns, span.end_ns) / (span.ns() + 1), kLeastRate);
  const double asleep_ns = idleness_.is_known()
                               ? idleness_.asleep_ns() + slept_before_ns_
                               : uncounted_sleep_ns(span.meter, ns, visits, stretch.usual);
  const double unqueued_ns =
      ns - queued_in(ns, behind_ns, visits * stretch.usual.visit_ns, is_long);
  Evidence evidence{.expected = rate * std::max(unqueued_ns - behind_ns, kLeastWork * unqueued_ns),
                    .asleep = rate * (asleep_ns),
                    .visits = rate * visits,
                    .paced = rate * visits,
                    .behind = rate * behind_ns};
  evidence.certain = std::max(evidence.expected - visits, 0.0);
  collector_.move_samples(
      span, /*is_repeated=*/visits > 1 && evidence.expected < kSamplesOfEvenVisit * visits,
      evidence);
  sampled_.add(evidence, ns - behind_ns, span.meter);
  return evidence;
}

Span WorkProfile::new_part_of(Span visit) const {
  if (goes_on_in(visit)) visit.begin_ns = std::min(unsettled_.back().span.end_ns, visit.end_ns);
  return visit;
}

void WorkProfile::add_long_visit(Span visit, Stretch& stretch, bool goes_on) {
  const bool went_on = goes_on_in(visit);
  visit = new_part_of(visit);
  const Evidence more = gather(visit, visit.ns(), 1, stretch, /*is_long=*/true);
  const bool joins =
      went_on && !unsettled_.back().is_other_work(more) &&
      (unsettled_.back().evidence.expected < kSamplesOfPart || more.expected < kSamplesOfPart / 4);
  if (!joins) {
    // Only a whole visit can be set against its stretch's others.
    Stretch* const open = goes_on ? &stretch : went_on ? unsettled_.back().stretch : nullptr;
    unsettled_.push_back(
        {.span = {goes_on || went_on ? kUnknownMeter : visit.meter, visit.begin_ns, 0},
         .is_one_visit = true,
         .is_unfinished = open != nullptr,
         .stretch = open});
    parts_ = went_on ? parts_ + 1 : 1;
  }
  Spell& part = unsettled_.back();
  part.span.end_ns = visit.end_ns;
  part.ns = part.span.ns();
  const double unqueued_ns = joins ? part.evidence.visit_ns() : 0;
  const double behind_ns = (joins ? part.evidence.behind_ns() : 0) + more.behind_ns();
  part.evidence.add(more);
  part.evidence.paced = part.evidence.visits =
      part.evidence.expected / (unqueued_ns + more.visit_ns() + 1);
  part.evidence.behind = behind_ns * part.evidence.visits;
  if (part.is_unfinished) part.stretch->add(part, more, 1, log_.now_ns());
  last_goes_on_ = goes_on;
  if (goes_on) return;

  if (went_on) {
    meter_of_ended_ = visit.meter;
    credited_ns_ = visit.end_ns;
  }
  for (Spell& earlier : unsettled_) {
    if (earlier.span.meter == kUnknownMeter) earlier.span.meter = visit.meter;
  }
  if (parts_ > 1 || part.ns >= kAlwaysLongNs) return;
  part.is_unfinished = false;
  part.stretch = nullptr;
  stretch.add(part, part.evidence, 1, log_.now_ns());
  part.add_to(uses_[visit.meter].long_visits, log_.now_ns());
}

// A slow core, or more cells, make all of a process's stretches longer. As far as its others show
// that, a stretch is doing more of the same, and needs no samples to prove it.
double WorkProfile::pace_of(const Use& use) const {
  const double usual_ns = use.recent_visits * use.stretch->usual.visit_ns;
  if (!(usual_ns > 0 && usual_ns_ - usual_ns > kLeastWitness * usual_ns)) return 1;
  const double own = use.recent_ns / usual_ns;
  const double others = (worked_ns_ - use.recent_ns) / (usual_ns_ - usual_ns);
  return std::clamp(others, std::min(own, 1.0), std::max(own, 1.0));
}

void WorkProfile::begin_spell(Use& use, int64_t at_ns) {
  use.present.span.end_ns = at_ns;
  use.past.remember(use.present, at_ns);
  unsettled_.push_back(std::exchange(use.present, {{use.present.span.meter, at_ns, at_ns}}));
}

void WorkProfile::note_replaced_code() {
  for (Use& use : uses_) {
    if (use.present.visits > 0 && !last_goes_on_) begin_spell(use, credited_ns_);
  }
  for (Spell& spell : unsettled_) {
    if (!spell.stretch && !spell.is_one_visit) spell.stretch = uses_[spell.span.meter].stretch;
  }
}

std::optional<Span> WorkProfile::find_new_work(uint16_t meter, std::vector<Span>& own) {
  Use& use = uses_[meter];
  const std::vector<Seen> seen = collector_.seen_in({meter, credited_ns_, log_.present().begin_ns});
  const std::optional<Span> change = use.present.find_new_work(seen);
  if (!change) return {};
  own = log_.visits_from(next_visit_, std::bitset<kMaxMeters>().set(meter));
  std::erase_if(own, [&](const Span& visit) { return stands_out(visit); });
  if (static_cast<double>(own.size()) < kWellLogged * use.recent_visits) return {};
  const auto visit = std::ranges::lower_bound(own, change->end_ns, {}, &Span::end_ns);
  // Within one visit, one function follows another anyway.
  return visit == own.end() || seen.back().at_ns <= visit->end_ns ? std::nullopt : change;
}

void WorkProfile::leave_unplaced(Use& use, Span change) {
  Span& before = unsettled_.back().span;
  before.end_ns = change.begin_ns = std::max(change.begin_ns, before.begin_ns);
  use.present.span.begin_ns = change.end_ns;
  const double share = use.recent_ns / static_cast<double>(log_.now_ns() - credited_ns_ + 1);
  unsettled_.push_back({.span = change, .ns = share * change.ns(), .is_unplaced = true});
}

void WorkProfile::credit_usual_visits(uint16_t meter, std::span<const Span> logged) {
  Use& use = uses_[meter];
  Spell& spell = use.present;
  spell.span.meter = meter;
  const auto credit = [&](int64_t begin_ns, int64_t end_ns, double ns, double visits) {
    if (ns <= 0 || visits <= 0) return;
    Evidence more = gather({meter, begin_ns, end_ns}, ns, visits, *use.stretch, /*is_long=*/false,
                           std::exchange(use.early_behind_ns, 0));
    more.add(std::exchange(use.early, {}));
    more.paced *= pace_of(use);
    if (const double moved = share_of_moved_sleep(use.stretch->usual, spell.evidence, more);
        moved > 0) {
      moved_sleep_ns_ += moved * ns * more.slept() / more.expected;
      for (const auto& [place, peeks] : more.checked) more.blocked[place] += peeks;
    }
    if (spell.is_other_work(more)) begin_spell(use, begin_ns);
    spell.ns += ns;
    spell.visits += visits;
    spell.asleep_ns += ns * std::min(more.asleep / more.expected, 1.0);
    spell.evidence.fade(log_.now_ns(), kHalfLifeNs);
    spell.evidence.add(more);
    use.stretch->add(spell, more, weight_, log_.now_ns());
  };
  std::vector<Span> own;
  std::ranges::copy_if(logged.first(changed_[meter] ? logged.size() : 0), std::back_inserter(own),
                       [&](const Span& visit) { return visit.meter == meter; });
  Spell before{{meter, credited_ns_, credited_ns_}};
  std::optional<Span> change = find_new_work(meter, own);
  std::optional<size_t> first;
  if (static_cast<double>(own.size()) >= kWellLogged * use.recent_visits) {
    first = spell.find_change(own, least_ns_);
  } else if (spell.differs(use.recent_ns, use.recent_visits, least_ns_)) {
    begin_spell(use, credited_ns_);
  }
  // The visits' length dates a change exactly, unless the samples show that it is another one.
  const bool has_new_work = change.has_value();
  if (change && first && own[*first].end_ns >= change->begin_ns &&
      own[*first].begin_ns <= change->end_ns)
    change.reset();
  if (change)
    first = std::ranges::lower_bound(own, change->end_ns, {}, &Span::end_ns) - own.begin();
  if (first) {
    for (const Span& visit : std::span(own).first(*first)) before.ns += visit.ns();
    before.visits = static_cast<double>(*first);
    before.span.end_ns = own[*first].begin_ns;
    credit(credited_ns_, before.span.end_ns, before.ns, before.visits);
    begin_spell(use, before.span.end_ns);
    if (!has_new_work) spell.carry_on_from(unsettled_.back());
    if (change) leave_unplaced(use, *change);
  }
  credit(before.span.end_ns, log_.present().begin_ns, use.recent_ns - before.ns,
         use.recent_visits - before.visits);
}

std::vector<Spell> WorkProfile::take_settled() {
  std::vector<Spell> settled;
  for (; unsettled_.size() > (last_goes_on_ ? 1 : 0) &&
         unsettled_.front().span.end_ns < log_.now_ns() - kSettlingNs;
       unsettled_.pop_front())
    settled.push_back(std::move(unsettled_.front()));
  return settled;
}

void WorkProfile::credit_samples(double weight, Stretch& open) {
  weight_ = weight;
  moved_sleep_ns_ = sleep_in_long_ = 0;
  credited_before_ns_ = credited_ns_;
  meter_of_ended_.reset();
  std::vector<Span> usual = log_.visits_from(next_visit_, changed_);
  // The time from a death to this look must not make a usual visit a long one with no samples.
  Span lived = log_.present();
  lived.end_ns = std::min(lived.end_ns, collector_.ended_ns());
  const bool lasts = !log_.purpose().is_call() && lived.ns() >= kUnfinishedNs &&
                     log_.present().meter < uses_.size() && file_.ran_until_ns == 0;
  if (lasts || !usual.empty())
    share_among_long(usual, lasts ? new_part_of(log_.present()).ns() : 0);
  std::erase_if(usual, [&](const Span& visit) {
    if (!stands_out(visit)) {
      if (visit.meter < uses_.size() && goes_on_in(visit)) take_as_usual(visit);
      return false;
    }
    add_long_visit(visit, *uses_[visit.meter].stretch, /*goes_on=*/false);
    uses_[visit.meter].recent_ns -= visit.ns();
    uses_[visit.meter].recent_visits -= 1;
    return true;
  });
  worked_ns_ = usual_ns_ = 0;
  for (const Use& use : uses_) {
    worked_ns_ += use.stretch->usual.visit_ns > 0 ? use.recent_ns : 0;
    usual_ns_ += use.recent_visits * use.stretch->usual.visit_ns;
  }
  // What was taken for work can turn out to have been a nap, or a poll of a spin.
  was_no_visit_ = last_goes_on_ && !(lasts && goes_on_in(log_.present())) &&
                  log_.whole_since_ns(next_visit_) == 0;
  if (was_no_visit_)
    std::erase_if(unsettled_, [](const Spell& part) { return part.span.meter == kUnknownMeter; });
  last_goes_on_ = !was_no_visit_ && lasts && goes_on_in(log_.present());
  for (size_t meter = 0; meter < uses_.size() && !last_goes_on_; ++meter) {
    if (!uses_[meter].is_call() && uses_[meter].recent_visits > 0)
      credit_usual_visits(meter, usual);
  }
  if (lasts) add_long_visit(log_.present(), open, /*goes_on=*/true);
  const bool works = !log_.purpose().is_call();
  slept_before_ns_ = works && !lasts ? std::min(idleness_.asleep_ns(), log_.present().ns()) : 0;
  next_visit_ = log_.count();
  credited_ns_ = works ? log_.present().begin_ns : log_.now_ns();
  collector_.forget_before(credited_ns_);
}

}  // namespace laggard::paths
