#include "analysis/report/unseen.h"

#include <fmt/format.h>

#include "analysis/causes/hang.h"
#include "analysis/report/step_place.h"
#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"
#include "format/roll.h"

namespace laggard::analysis {
namespace {

// What takes less of the run cannot spoil a good balance.
constexpr double kLeastHiding = 0.05;

constexpr std::string_view kHowToMarkSteps =
    "with laggard_step, or with a collective that `run --mpi-step` names";

std::string advice_on_steps(const Report& report) {
  const std::optional<StepPlace> place = find_step_place(report.trace, report.series);
  if (!place) return fmt::format("To narrow the savings, mark the steps {}.", kHowToMarkSteps);
  return fmt::format(
      "One collective came at least {} times. If each step has one, run with --step-at '{}'.",
      count_text(place->calls), region_text(report.trace, place->column));
}

void add_gpu(const Report& report, std::vector<Unseen>& all) {
  const auto mean_ns = [&](size_t column) { return report.series.regions[column].mean_ns; };
  std::vector<size_t> columns = filtered(work_columns(report.trace), [&](size_t of) {
    return report.trace.regions()[of].may_hold_gpu_time() && mean_ns(of) > 0;
  });
  std::ranges::stable_sort(columns, std::greater{}, mean_ns);
  const double share = report.share_of_run(sum_of(columns, mean_ns));
  // A PyTorch job on GPUs leaves all time in which it may be waiting for them out of its regions.
  const double untimed = report.share_of_run(report.account.untimed_ns);
  if (untimed >= std::max(share, kLeastHiding) &&
      std::ranges::any_of(report.trace.regions(), &Region::may_hold_gpu_time)) {
    all.push_back(
        {"gpu",
         fmt::format("The trace does not see the GPU, so the {} of the run that is in no region "
                     "may be kernels at work or waits for other processes. A host's delay costs "
                     "nothing while its GPU has work, so the savings may be less than stated.",
                     percent_text(untimed))});
    return;
  }
  if (share < kLeastHiding) return;
  all.push_back(
      {"gpu", fmt::format("The trace does not see the GPU. Up to {} of the run, in {}, may be "
                          "kernels at work or kernels that wait for other processes, and all of it "
                          "counts as work. To tell them apart, mark the waits for collectives as "
                          "wait regions.",
                          percent_text(std::min(share, 1.0)), names_text(report.trace, columns))});
}

void add_waits(const Report& report, std::vector<Unseen>& all) {
  if (!report.hiding_columns.empty()) {
    all.push_back(
        {"waits",
         fmt::format("Processes probably wait for each other inside {}, which counts as work. Mark "
                     "that wait as a region of its own to measure it.",
                     names_text(report.trace, report.hiding_columns))});
  } else if (!report.series.has_waits) {
    all.push_back({"waits",
                   "No wait was recorded, so the run's communication was not seen. If processes "
                   "waited inside their work regions, the imbalance is greater than it looks. Mark "
                   "the waits as regions of their own to measure it."});
  }
}

void add_steps(const Report& report, std::vector<Unseen>& all) {
  const Series& series = report.series;
  const Account& account = report.account;
  if (series.in_ticks()) {
    if (account.imbalance_ns + account.turns_ns + account.doubtful_ns <
        kLeastHiding * series.wall_ns)
      return;
    all.push_back({"steps",
                   "The trace has ticks of the clock and not the program's steps, so it does not "
                   "show who waits for whom. " +
                       advice_on_steps(report),
                   false});
  } else if (report.trace.steps() == 1 && report.trace.state() == "finished") {
    all.push_back(
        {"steps", fmt::format("The whole run is one step, which hides when anything happened, and "
                              "any imbalance that moves. To see those, mark the steps {}.",
                              kHowToMarkSteps)});
  }
}

void add_tails(const Report& report, std::vector<Unseen>& all) {
  if (!leaves_time_out(report)) return;
  // A rank that has finished did not hang, and nothing is known of one that went with its host.
  const auto may_hang = [](const Whereabouts& some) {
    return some.state != Whereabouts::State::kFinished &&
           (some.state != Whereabouts::State::kEnded || some.region != format::kUnknownRegion);
  };
  const auto& places = report.trace.whereabouts();
  const bool finished =
      places.empty() ? report.trace.state() == "finished" : std::ranges::none_of(places, may_hang);
  const bool may_have_hung = !finished && report.left_out_ns >= least_hang_ns(report.series);
  all.push_back(
      {"tails",
       fmt::format(
           "Processes went on for up to {} after their last saved steps{}. No "
           "figure here has that time; `laggard info` {}.",
           duration_text(report.left_out_ns), may_have_hung ? ", and may have hung" : "",
           finished ? "has any of it that they spent in regions" : "says where they were")});
}

}  // namespace

bool leaves_time_out(const Report& report) {
  return report.left_out_ns >= std::max(kLeastSpellNs, kLeastHiding * report.series.wall_ns);
}

std::vector<Unseen> find_unseen(const Report& report) {
  std::vector<Unseen> all;
  if (report.series.work.max_ns == 0) return all;
  add_tails(report, all);
  add_steps(report, all);
  if (report.trace.ranks() == 1) return all;
  add_gpu(report, all);
  add_waits(report, all);
  return all;
}

}  // namespace laggard::analysis
