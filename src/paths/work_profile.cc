#include "paths/work_profile.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>
#include <utility>

namespace laggard::paths {
namespace {

// A long visit lasts this many usual ones, and long enough to be a finding by itself.
constexpr double kLongVisitFactor = 4;
constexpr double kShortestLongVisitNs = 50e6;
constexpr double kLongFirstVisitNs = 1e9;
// A visit that goes on is cut into parts with so many samples, since its work may change.
constexpr double kSamplesOfPart = 200;
// A meter's change matters if it is this much of the process's time. Only then is the log read.
constexpr double kSmallestChange = 0.02;
constexpr double kSmallestChangeNs = 10e6;
// The log can place a change if it has this share of the visits.
constexpr double kWellLogged = 0.9;

// Other stretches can speak for one if they take this share of its time.
constexpr double kLeastWitness = 0.05;

}  // namespace

WorkProfile::WorkProfile(const PathFile& file, const VisitLog& log, CallPaths& paths,
                         SampleCollector& collector, Names& names, Stretches& stretches)
    : file_(file),
      log_(log),
      paths_(paths),
      collector_(collector),
      names_(names),
      stretches_(stretches),
      credited_ns_(file.opened_ns),
      looked_ns_(file.opened_ns) {}

bool WorkProfile::is_steady(double least_change) {
  if (file_.meters_used != glances_.size() || file_.visits_logged - next_visit_ > kVisits / 2 ||
      collector_.samples_kept() >= kTellingSamples || paths_.code_was_replaced())
    return false;
  const int64_t now_ns = clock_ns(CLOCK_MONOTONIC);
  const auto passed_ns = static_cast<double>(now_ns - std::exchange(glanced_ns_, now_ns));
  double booked_ns = 0;
  for (size_t number = 0; number < glances_.size(); ++number) {
    Glance& glance = glances_[number];
    const Glance last = glance;
    glance.ns = static_cast<double>(file_.meters[number].ticks) * file_.ns_per_tick;
    glance.visits = static_cast<double>(file_.meters[number].visits);
    booked_ns += glance.ns - last.ns;
    const double excess_ns =
        glance.ns - last.ns - (glance.visits - last.visits) * last.usual_visit_ns;
    if (last.usual_visit_ns >= 0 && std::abs(excess_ns) > least_change * passed_ns) return false;
  }
  return booked_ns > passed_ns - kLastingNs;
}

void WorkProfile::read_meters(bool sites_changed) {
  const size_t known = uses_.size();
  uses_.resize(
      std::clamp<size_t>(file_.meters_used.load(std::memory_order_acquire), known, kMaxRegions));
  for (size_t number = 0; number < uses_.size(); ++number) {
    const Meter& meter = file_.meters[number];
    Use& use = uses_[number];
    use.recent_ns = static_cast<double>(meter.ticks) * file_.ns_per_tick - use.ns;
    use.recent_visits = static_cast<double>(meter.visits) - use.visits;
    use.ns += use.recent_ns;
    use.visits += use.recent_visits;
    if (number >= known) use.purpose = meter.purpose;
    if (use.purpose.activity == Activity::kCall || (number < known && !sites_changed)) continue;
    size_t key = boost::hash_value(paths_.map().program());
    boost::hash_combine(key, use.purpose.activity);
    for (const uint16_t site : {use.purpose.before, use.purpose.after})
      boost::hash_combine(key, paths_.key_of(site));
    const Stretch* old = std::exchange(use.stretch, &stretches_[key]);
    if (old != use.stretch && old != nullptr && !old->common.running.empty())
      use.own = OwnStretch(credited_ns_);
  }
}

bool WorkProfile::is_long(const Span& visit) const {
  if (visit.ns() < kShortestLongVisitNs || visit.meter >= uses_.size() ||
      uses_[visit.meter].stretch == nullptr)
    return false;
  if (!long_visits_.empty() && long_visits_.back().is_open &&
      visit.begin_ns < long_visits_.back().span.end_ns)
    return true;
  const Use& use = uses_[visit.meter];
  const double ended = visit.end_ns < log_.now_ns() ? 1 : 0;
  const double others = use.visits - ended;
  return visit.ns() >= (others > 0 ? kLongVisitFactor * (use.ns - ended * visit.ns()) / others
                                   : kLongFirstVisitNs);
}

Evidence WorkProfile::gather(const Span& span, double ns, double visits) {
  Evidence evidence;
  collector_.move_samples(span, evidence);
  const int64_t logged_ns =
      std::clamp(log_.whole_since_ns(next_visit_), span.begin_ns, span.end_ns);
  const double rate = collector_.rate(logged_ns, span.end_ns) *
                      static_cast<double>(span.end_ns - logged_ns) / (span.ns() + 1);
  evidence.expected = rate * ns * scheduling_.share_unqueued;
  evidence.visits = rate * visits;
  evidence.asleep = std::min(rate * scheduling_.asleep_ns, evidence.expected);
  return evidence;
}

void WorkProfile::add_long_visit(Span visit, bool is_open) {
  bool goes_on = false;
  if (!long_visits_.empty() && std::exchange(long_visits_.back().is_open, false) &&
      visit.begin_ns < long_visits_.back().span.end_ns) {
    // The meter of its earlier parts was a guess.
    for (LongVisit& part : long_visits_) {
      if (part.span.end_ns > visit.begin_ns) part.span.meter = visit.meter;
    }
    visit.begin_ns = std::min(long_visits_.back().span.end_ns, visit.end_ns);
    goes_on =
        long_visits_.back().evidence.expected < kSamplesOfPart || visit.ns() < kLongFirstVisitNs;
  }
  LongVisit& part = goes_on ? long_visits_.back() : long_visits_.emplace_back(LongVisit{visit});
  part.span.end_ns = visit.end_ns;
  part.evidence.add(gather(visit, visit.ns(), 1));
  part.is_open = is_open;
  if (!is_open) uses_[visit.meter].stretch->add_long_visit(part.span, part.evidence);
}

// A slow core, or more cells, make all of a process's stretches longer. As far as its others show
// that, a stretch is doing more of the same, and needs no samples to prove it.
double WorkProfile::pace_of(uint16_t meter) const {
  const auto ratio = [](const Use& use) {
    return use.recent_ns / (use.recent_visits * use.stretch->common.visit_ns());
  };
  std::vector<std::pair<double, double>> others;
  double others_ns = 0;
  for (const Use& use : uses_) {
    if (use.stretch == nullptr || &use == &uses_[meter] || !std::isfinite(ratio(use))) continue;
    others.emplace_back(ratio(use), use.recent_ns);
    others_ns += use.recent_ns;
  }
  const double own = ratio(uses_[meter]);
  if (!(others_ns > kLeastWitness * uses_[meter].recent_ns && std::isfinite(own))) return 1;
  std::ranges::sort(others);
  auto median = others.begin();
  double below_ns = median->second;
  while (below_ns < others_ns / 2) below_ns += (++median)->second;
  return std::clamp(median->first, std::min(own, 1.0), std::max(own, 1.0));
}

void WorkProfile::credit_usual_visits(uint16_t meter, std::span<const Span> logged, double least_ns,
                                      double weight) {
  Use& use = uses_[meter];
  Span span{meter, credited_ns_, log_.present().begin_ns};
  OwnStretch::Spell all{.ns = use.recent_ns, .visits = use.recent_visits};
  std::vector<Span> usual;
  std::ranges::copy_if(logged, std::back_inserter(usual),
                       [&](const Span& visit) { return visit.meter == meter; });
  const double pace = use.recent_ns >= least_ns ? pace_of(meter) : 1;
  const auto credit = [&](const Span& part, double ns, double visits) {
    if (ns <= 0 || visits <= 0) return;
    OwnStretch::Spell more{0, {gather(part, ns, visits * pace)}, ns, visits};
    more.thin_samples = weight * more.evidence.expected;
    if (use.own.does_other_work(more.evidence, names_)) use.own.begin_spell(part.begin_ns);
    use.own.add(*use.stretch, more, log_.now_ns());
  };
  if (static_cast<double>(usual.size()) < kWellLogged * all.visits) {
    if (use.own.differ(all.ns, all.visits, least_ns)) use.own.begin_spell(credited_ns_);
  } else if (const std::optional<size_t> first = use.own.find_change(usual, least_ns)) {
    double before_ns = 0;
    for (const Span& visit : std::span(usual).first(*first)) before_ns += visit.ns();
    const int64_t change_ns = usual[*first].begin_ns;
    credit({meter, span.begin_ns, change_ns}, before_ns, static_cast<double>(*first));
    use.own.begin_spell(change_ns);
    span.begin_ns = change_ns;
    all.ns -= before_ns;
    all.visits -= static_cast<double>(*first);
  }
  credit(span, all.ns, all.visits);
}

void WorkProfile::credit_samples(const Scheduling& scheduling, double weight) {
  scheduling_ = scheduling;
  while (!long_visits_.empty() && long_visits_.front().span.end_ns < looked_ns_ - kSettlingNs)
    long_visits_.pop_front();
  const double least_ns = std::max(
      kSmallestChange * static_cast<double>(log_.now_ns() - looked_ns_), kSmallestChangeNs);
  const bool is_calm =
      std::ranges::all_of(uses_,
                          [&](const Use& use) {
                            return use.stretch == nullptr ||
                                   std::abs(use.own.excess_ns(use.recent_ns, use.recent_visits)) <
                                       least_ns;
                          }) &&
      (long_visits_.empty() || !long_visits_.back().is_open);

  std::vector<Span> usual;
  for (const Span& visit : is_calm ? std::vector<Span>{} : log_.visits_from(next_visit_)) {
    if (!is_long(visit)) {
      usual.push_back(visit);
      continue;
    }
    add_long_visit(visit, /*is_open=*/false);
    uses_[visit.meter].recent_ns -= visit.ns();
    uses_[visit.meter].recent_visits -= 1;
  }
  for (size_t meter = 0; meter < uses_.size(); ++meter) {
    if (uses_[meter].stretch != nullptr && uses_[meter].recent_visits > 0)
      credit_usual_visits(meter, usual, least_ns, weight);
  }
  if (log_.purpose().activity != Activity::kCall && is_long(log_.present())) {
    add_long_visit(log_.present(), /*is_open=*/true);
  } else if (!long_visits_.empty()) {
    long_visits_.back().is_open = false;
  }
  next_visit_ = log_.count();
  credited_ns_ = log_.present().begin_ns;
  looked_ns_ = log_.now_ns();
  collector_.forget_before(credited_ns_);
  glanced_ns_ = looked_ns_;
  glances_.clear();
  for (const Use& use : uses_) {
    // What lies between polls may change from naps to work, which only a look can tell.
    const double usual_ns = use.purpose.activity == Activity::kWork ? -use.own.excess_ns(0, 1) : 0;
    glances_.push_back({use.ns, use.visits, use.stretch != nullptr ? usual_ns : -1});
  }
}

}  // namespace laggard::paths
