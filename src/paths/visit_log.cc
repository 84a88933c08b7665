#include "paths/visit_log.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <numeric>

namespace laggard::paths {
namespace {

// The clock's rate is measured over this long, which is within a few parts in a million.
constexpr int64_t kRateNs = 50'000'000;
// As kSafeVisits.
constexpr uint64_t kSafeStandIns = kStandIns * 7 / 8;

}  // namespace

VisitLog::VisitLog(const PathFile& file)
    : file_(file),
      clock_(file.clock),
      now_(clock_.read_both()),
      rate_from_(now_),
      ns_a_tick_(file.ns_per_tick) {
  std::iota(leaders_.begin(), leaders_.end(), 0);
}

void VisitLog::refresh() {
  const int64_t rest_ticks = file_.rest.from_ticks;
  const int64_t since_ticks = file_.now.since_ticks;
  purpose_ = file_.now.purpose;
  count_ = file_.visits_logged.load(std::memory_order_acquire);
  now_ = clock_.read_both();
  if (now_.ns - rate_from_.ns >= kRateNs) {
    ns_a_tick_ = clock_.rate(rate_from_, now_).ns_a_tick();
    rate_from_ = now_;
  }
  present_ = {static_cast<uint16_t>(file_.now.meter % kMaxMeters), ns_at(since_ticks), now_.ns};
  open_rest_.reset();
  if (rest_ticks == 0 || rest_ticks < since_ticks) return;
  open_rest_ = {static_cast<uint16_t>(file_.rest.region), ns_at(rest_ticks),
                ns_at(file_.rest.until_ticks)};
  is_rest_usual_ = now_.ticks <= file_.rest.sure_until_ticks;
}

// Whatever the file holds, the time lies between the process's start and now.
int64_t VisitLog::ns_at(int64_t ticks) const {
  const double ago_ns = (static_cast<double>(now_.ticks) - static_cast<double>(ticks)) * ns_a_tick_;
  return now_.ns - static_cast<int64_t>(std::clamp(ago_ns, 0.0, static_cast<double>(now_.ns)));
}

uint64_t VisitLog::oldest() const { return count_ - std::min(count_, kSafeVisits); }

Span VisitLog::visit(uint64_t number) const {
  const Visit logged = file_.visits[number % kVisits];
  const int64_t end_ns = ns_at(logged.end_ticks);
  return {leader_of(logged.meter),
          end_ns - static_cast<int64_t>(static_cast<double>(logged.ticks) * ns_a_tick_), end_ns};
}

std::optional<Span> VisitLog::visit_at(int64_t at_ns) const {
  const uint64_t number = *std::partition_point(
      boost::counting_iterator<uint64_t>(oldest()), boost::counting_iterator<uint64_t>(count_),
      [&](uint64_t earlier) { return visit(earlier).end_ns < at_ns; });
  if (number == count_ || visit(number).begin_ns > at_ns) return {};
  return visit(number);
}

std::vector<Span> VisitLog::visits_from(uint64_t first,
                                        const std::bitset<kMaxMeters>& meters) const {
  std::vector<Span> visits;
  for (uint64_t number = std::max(first, oldest()); meters.any() && number < count_; ++number) {
    if (meters[leader_of(file_.visits[number % kVisits].meter)]) visits.push_back(visit(number));
  }
  return visits;
}

std::vector<Pause> VisitLog::pauses_from(uint64_t first,
                                         const std::bitset<kMaxMeters>& call_meters) const {
  std::vector<Pause> pauses;
  for (uint64_t number = std::max(first, oldest()); number < count_; ++number) {
    if (!call_meters[file_.visits[number % kVisits].meter]) continue;
    const Span span = visit(number);
    Pause& pause = pauses.emplace_back(Pause{span.meter, {}, span.begin_ns, span.end_ns});
    if (const Span work = visit(number - 1); number > 0 && work.end_ns == span.end_ns)
      pause.work_meter = work.meter;
  }
  return pauses;
}

std::vector<StandIn> VisitLog::stand_ins_from(uint64_t& next) const {
  const uint64_t count = file_.stand_ins_logged.load(std::memory_order_acquire);
  std::vector<StandIn> all;
  for (next = std::max(next, count - std::min(count, kSafeStandIns)); next < count; ++next) {
    const LoggedStandIn logged = file_.stand_ins[next % kStandIns];
    if (logged.end_ticks > now_.ticks) break;
    const int64_t end_ns = ns_at(logged.end_ticks);
    all.push_back(
        {static_cast<uint16_t>(logged.booked_meter), static_cast<uint16_t>(logged.own_meter),
         end_ns - static_cast<int64_t>(static_cast<double>(logged.ticks) * ns_a_tick_), end_ns});
  }
  return all;
}

int64_t VisitLog::whole_since_ns(uint64_t first) const {
  return first < oldest() ? visit(oldest()).begin_ns : 0;
}

}  // namespace laggard::paths
