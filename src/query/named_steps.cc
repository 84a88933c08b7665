#include "query/named_steps.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>
#include <utility>

#include "model/sequences.h"
#include "model/text.h"
#include "query/selection.h"

namespace laggard::query {
namespace {

using Traces = std::span<const Trace>;

constexpr std::string_view kLast = "last:";
constexpr std::string_view kLabel = "label:";

[[noreturn]] void refuse(std::string_view text) {
  throw Error(
      "'{}' is not a range of steps or times, such as 7, 100-199, 100-, 90s-2min, 1:30-2:00, "
      "last:10min or label:43200-",
      printable(text));
}

StepRange from(uint64_t step) { return {step, kEveryStep.end() - step}; }

// In nanoseconds: "1.5h", or "1:30:00" as the commands show it. A bare number is in `unit`.
std::optional<double> parse_time(const std::string& text, std::string& unit) {
  static const std::regex form(
      R"((?:(?:(\d{1,9}):)?(\d{1,9}):)?(\d{1,9}(?:\.\d{1,9})?) ?([a-z]{0,3}))");
  static const std::map<std::string, double> ns_of_unit = {
      {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}};
  std::smatch found;
  if (!std::regex_match(text, found, form) || (found[2].matched && found.length(4) > 0))
    return std::nullopt;
  const auto part = [&](size_t i) { return found[i].matched ? std::stod(found[i]) : 0; };
  if (found[2].matched) return 1e9 * (3600 * part(1) + 60 * part(2) + part(3));
  if (found.length(4) > 0) unit = found[4];
  return ns_of_unit.contains(unit) ? std::optional(part(3) * ns_of_unit.at(unit)) : std::nullopt;
}

int64_t elapsed_ns(Traces traces) {
  if (!std::ranges::all_of(traces, &Trace::has_clock))
    throw Error("{} trace has no clock, so give steps and not times",
                traces.size() > 1 ? "one" : "this");
  return sum_of(traces, &Trace::elapsed_ns);
}

uint64_t steps_ended_by(double ns, Traces traces) {
  uint64_t earlier = 0;
  for (; traces.size() > 1 && ns >= static_cast<double>(traces[0].elapsed_ns());
       traces = traces.subspan(1)) {
    ns -= static_cast<double>(traces[0].elapsed_ns());
    earlier += traces[0].steps();
  }
  const auto all = indexes(traces[0].steps());
  return earlier + *std::partition_point(all.begin(), all.end(), [&](uint64_t step) {
           const std::optional<Range<int64_t>> when = traces[0].when({step, 1});
           return when && static_cast<double>(when->end()) <= ns;
         });
}

// The steps that ran at some moment in a range of times.
StepRange steps_during(const std::string& text, Traces traces, bool awaits) {
  const size_t dash = text.find('-');
  const std::string begin = text.substr(0, dash);
  const std::string end = dash == std::string::npos ? text : text.substr(dash + 1);
  std::string unit;
  const std::optional<double> last_ns = end.empty() ? INFINITY : parse_time(end, unit);
  const std::optional<double> first_ns = parse_time(begin, unit);
  if (!first_ns || !last_ns || *first_ns > *last_ns) refuse(text);
  const int64_t all_ns = elapsed_ns(traces);
  if (*first_ns >= static_cast<double>(all_ns)) {
    if (awaits) return from(sum_of(traces, &Trace::steps));
    throw Error("there is no step at {}: the trace ends at {}", begin, elapsed_text(all_ns));
  }
  const uint64_t first = steps_ended_by(*first_ns, traces);
  if (*last_ns > static_cast<double>(all_ns)) return from(first);
  return {first, std::max(steps_ended_by(*last_ns - 1, traces), first) + 1 - first};
}

// A time counts back from the end of the last saved step.
StepRange last_steps(const std::string& text, Traces traces) {
  const std::string amount = text.substr(kLast.size());
  if (!amount.empty() && amount.find_first_not_of("0123456789") == std::string::npos) {
    const uint64_t all = sum_of(traces, &Trace::steps), count = parse_steps(amount).first;
    if (count == 0) refuse(text);
    return from(all - std::min(all, count));
  }
  std::string unit;
  const double ns = parse_time(amount, unit).value_or(0);
  if (ns < 1) refuse(text);
  return from(steps_ended_by(static_cast<double>(elapsed_ns(traces)) - ns, traces));
}

// From the first saved step with such a label to the last. A tick's label is the number of steps
// that the program had marked.
StepRange labelled_steps(const std::string& text, Traces traces, bool awaits) {
  const StepRange labels = parse_steps(text);
  StepRange found;
  int64_t least = INT64_MAX, most = INT64_MIN;
  uint64_t earlier = 0;
  for (const Trace& trace : traces) {
    for (const size_t block : indexes(trace.block_count())) {
      for (const StepTime& time : trace.block(block).times) {
        least = std::min(least, time.label);
        most = std::max(most, time.label);
        if (time.label >= 0 && labels.contains(time.label))
          found = spanning(found, {earlier + time.step, 1});
      }
    }
    earlier += trace.steps();
  }
  const bool more_may_come = awaits && std::cmp_less(most, labels.end() - 1);
  if (more_may_come) return from(found.count > 0 ? found.first : earlier);
  if (found.count > 0) return labels.end() == kEveryStep.end() ? from(found.first) : found;
  if (least > most) throw Error("no step has been saved, so none has a label");
  throw Error("no saved step has the label {}: the labels run from {} to {}", text, least, most);
}

}  // namespace

StepRange steps_named(const std::string& text, Traces traces, bool awaits) {
  if (text.empty()) return kEveryStep;
  const bool ended = traces.back().ended();
  if (text.starts_with(kLast)) return last_steps(text, traces);
  if (text.starts_with(kLabel))
    return labelled_steps(text.substr(kLabel.size()), traces, awaits && !ended);
  if (text.find_first_not_of("0123456789-") != std::string::npos)
    return steps_during(text, traces, awaits && !ended);
  const StepRange steps = parse_steps(text);
  if (const uint64_t all = sum_of(traces, &Trace::steps);
      ended && steps.first > 0 && steps.first >= all) {
    throw Error(
        "there is no step {}: the run has {} steps, numbered from 0; for the program's own "
        "numbers, give label:{}",
        steps.first, all, text);
  }
  return steps;
}

}  // namespace laggard::query
