#include "analysis/report/step_place.h"

#include <algorithm>
#include <bitset>

namespace laggard::analysis {
namespace {

// With fewer steps the report can say little. A rarer call is probably a checkpoint's, and the
// clock cuts a run whose steps are much shorter than this anyway.
constexpr uint64_t kFewestCalls = 20;
constexpr double kLongestStepNs = 60e9;
constexpr double kShortestStepNs = 1e6;
// The call must occur in more than half of so many equal parts of the run, as none of the set-up's
// does.
constexpr size_t kParts = 8;

constexpr std::string_view kPrefix = "MPI_";
constexpr std::string_view kCollectives[] = {
#define COLLECTIVE(Name, ...) #Name,
#define POLL(...)
#define WAIT(...)
#include "paths/calls.inc"
};

// Whether `--step-at` takes the name.
bool is_collective_in_function(std::string_view name) {
  const size_t end = name.find(kInCaller);
  return end != name.npos && name.starts_with(kPrefix) &&
         std::ranges::count(kCollectives, name.substr(kPrefix.size(), end - kPrefix.size())) > 0;
}

// Its phases then have the rest of its calls, so it would look rarer than it is.
bool is_divided(const query::Trace& trace, size_t column) {
  const std::string in_phase = trace.regions()[column].name + std::string(kInCaller);
  return std::ranges::any_of(trace.regions(),
                             [&](const auto& region) { return region.name.starts_with(in_phase); });
}

// `--step-at` takes a phase to be anywhere on the stack, and so would count the calls of another
// phase inside it too.
bool has_inner_phase(const query::Trace& trace, size_t column) {
  const std::string& name = trace.regions()[column].name;
  const size_t last = name.rfind(kInCaller);
  if (last == name.find(kInCaller)) return false;
  const std::string call = name.substr(0, last) + kInCaller;
  const std::optional<size_t> phase = trace.column_of(name.substr(call.size()));
  return !phase || !trace.parent_of(*phase) ||
         std::ranges::any_of(trace.regions(), [&](const Region& of) {
           if (of.name == name || !of.name.starts_with(call)) return false;
           const std::optional<size_t> other = trace.column_of(of.name.substr(call.size()));
           return !other || lies_within(trace, *other, *phase);
         });
}

// Programs agree on the length of a step, or test their end, by these. Others come with a new mesh.
bool is_usual_in_steps(std::string_view name) {
  return name.starts_with("MPI_Allreduce ") || name.starts_with("MPI_Barrier ");
}

bool lasts_through_run(const Series& series, size_t column) {
  std::bitset<kParts> has_call;
  double before_ns = 0;
  for (size_t moment = 0; moment < series.moments.size();
       before_ns += series.moments[moment++].wall_ns) {
    if (series.load_of(moment, column).mean_ns > 0)
      has_call.set(std::min(static_cast<size_t>(kParts * before_ns / series.wall_ns), kParts - 1));
  }
  return 2 * has_call.count() > kParts;
}

}  // namespace

// The rarest of the likeliest kind is chosen. A call in every other step still gives steps that are
// alike, but one that comes several times in a step cuts it into parts that differ.
std::optional<StepPlace> find_step_place(const query::Trace& trace, const Series& series) {
  std::vector<uint64_t> calls(trace.regions().size());
  for (size_t number = series.moments.front().block; number <= series.moments.back().block;
       ++number) {
    const query::Block& block = trace.block(number);
    for (size_t region = 0; region < block.calls.size(); ++region)
      calls[block.columns[region]] += block.calls[region].fewest;
  }
  const auto order = [&](size_t column) {
    return std::pair(!is_usual_in_steps(trace.regions()[column].name), calls[column]);
  };
  std::optional<StepPlace> best;
  for (size_t column = 0; column < calls.size(); ++column) {
    if (calls[column] < kFewestCalls || (best && order(column) >= order(best->column))) continue;
    const double step_ns = series.wall_ns / static_cast<double>(calls[column]);
    if (step_ns >= kShortestStepNs && step_ns <= kLongestStepNs &&
        is_collective_in_function(trace.regions()[column].name) && !is_divided(trace, column) &&
        !has_inner_phase(trace, column) && lasts_through_run(series, column))
      best = {column, calls[column]};
  }
  return best;
}

}  // namespace laggard::analysis
