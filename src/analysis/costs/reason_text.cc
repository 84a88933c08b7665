// The sentences that give a finding's reason.
#include <fmt/format.h>

#include "analysis/costs/reasons.h"
#include "model/text.h"

namespace laggard::analysis {
namespace {

// A ratio that can be off by more than this share is given as a range.
constexpr double kMostErrorOfOneFigure = 0.05;

std::string times_text(const Reason& of) {
  if (of.times_error <= kMostErrorOfOneFigure * of.times) return fmt::format("{:.2f}", of.times);
  if (of.times_error >= kMostErrorOfUnits * of.times)
    return fmt::format("at most {:.2f}", of.times + of.times_error);
  return fmt::format("{:.2f} to {:.2f}", of.times - of.times_error, of.times + of.times_error);
}

// Durations are otherwise whole nanoseconds, which is too coarse for a cheap unit.
std::string cost_text(double ns) {
  return ns < 100 ? fmt::format("{:.3g} ns", ns) : duration_text(ns);
}

}  // namespace

std::string units_text(const query::Trace& trace, const Reason& reason) {
  if (reason.added_ns > 0)
    return fmt::format("had {} {}, and each further one took {}",
                       reason.times > 0 ? times_text(reason) + " times the" : "more",
                       printable(trace.counts()[reason.count.value()]), cost_text(reason.added_ns));
  if (reason.unit_ns == 0)
    return fmt::format("sent {} times the bytes of the others", times_text(reason));
  return fmt::format("had {} times the {}, {}", times_text(reason),
                     printable(trace.counts()[reason.count.value()]),
                     reason.is_slower
                         ? fmt::format("and took {} for each against {}", cost_text(reason.unit_ns),
                                       cost_text(reason.peers_unit_ns))
                         : fmt::format("at the same {} each", cost_text(reason.peers_unit_ns)));
}

std::string proviso_text(const query::Trace& trace, const Reason& reason) {
  if (!reason.is_supposed) return "";
  return fmt::format("if the {} take time, which the others' equal counts cannot show, then ",
                     printable(trace.counts()[reason.count.value()]));
}

std::string_view title_of(const Reason& reason) {
  if (reason.scope == Reason::Scope::kMadeUpFor) return "Slow host with less work";
  if (reason.scope == Reason::Scope::kHidden)
    return reason.is_slower ? "Also slower" : "Also more work";
  return reason.is_slower ? "Slower on some of them" : "More work on some of them";
}

std::string reason_sentence(const query::Trace& trace, const Finding& finding) {
  if (finding.counted && !finding.reason)
    return fmt::format(" The {} probably explain {:.0f}% of it.",
                       printable(trace.counts()[finding.counted->count]),
                       100 * finding.counted->share);
  if (finding.is_uncounted) return " The counts do not explain it.";
  const Reason reason = finding.reason.value_or(Reason{});
  if (!reason.count) return "";
  if (finding.kind == Finding::Kind::kSlowdown)
    return fmt::format(" The mean process then had {:.2f} times the {}. That is probably why.",
                       reason.times, printable(trace.counts()[*reason.count]));
  if (!finding.claim)
    return fmt::format(" Its time follows the {}, at {} each.",
                       printable(trace.counts()[*reason.count]), cost_text(reason.unit_ns));
  return fmt::format(" {} {}.", finding.ranks.size() == 1 ? "It" : "They",
                     units_text(trace, reason));
}

}  // namespace laggard::analysis
