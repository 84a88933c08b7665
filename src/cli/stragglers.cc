#include "analysis/campaign/episodes.h"
#include "analysis/wording/figures.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "model/text.h"
#include "query/parallel.h"

namespace laggard::cli {
namespace {

constexpr size_t kScreenRows = 20;

struct Flags {
  TraceFlags trace;
  bool json = false;
  bool periodic = false;
  bool thorough = false;
  size_t top = 0;
};

void print_json(const analysis::EpisodeList& episodes, size_t count) {
  constexpr size_t kBatch = 2048;
  query::parallel_in_order((count + kBatch - 1) / kBatch,
                           [&](size_t batch) {
                             std::string text;
                             for (size_t i = batch * kBatch;
                                  i < std::min((batch + 1) * kBatch, count); ++i) {
                               text += episodes.json_line(i);
                             }
                             return text;
                           },
                           [](size_t, const std::string& text) { write_stdout(text); });
}

void print_table(const analysis::EpisodeList& episodes, const Flags& flags) {
  const analysis::Table table = episodes.table(flags.top != 0 ? flags.top : kScreenRows);
  const size_t rows = table.rows.size();
  std::string text = rows > 0 ? to_terminal(table) : "";
  if (episodes.size() == 0) {
    const bool is_limited =
        std::ranges::any_of(episodes.by_job(), [](const analysis::Stragglers& of) {
          return !describe_limits(of).empty() || !of.unreadable.empty();
        });
    text += fmt::format(
        "No {}{}.{}\n", flags.periodic ? "periodic work" : "stragglers",
        is_limited ? " found, but the search was limited" : "",
        flags.periodic ? "" : " For processes that are always slow, see `laggard report`.");
  } else {
    text += fmt::format("{}{}. What each took is exact unless marked ~; the rest are estimates.\n",
                        rows < episodes.count() ? fmt::format("The worst {} of ", rows) : "",
                        count_text(episodes.count(), "episode"));
  }
  write_stdout(text);
}

int run(const Flags& flags) {
  return_freed_memory();
  std::vector<query::Trace> traces;
  const std::vector<query::Subject> jobs = flags.trace.open_jobs(flags.trace.name(), traces);
  const size_t wanted = flags.top != 0 ? flags.top : flags.json ? SIZE_MAX : kScreenRows;
  const analysis::EpisodeList episodes = with_progress("Seeking stalls", [&] {
    return analysis::EpisodeList(jobs, flags.thorough, flags.periodic, wanted);
  });
  if (flags.json) {
    print_json(episodes, flags.top != 0 ? std::min(flags.top, episodes.size()) : episodes.size());
  } else {
    print_table(episodes, flags);
  }
  bool is_damaged = false;
  for (const size_t job : indexes(jobs.size())) {
    if (jobs[job].selection.steps.count == 0) continue;
    const analysis::Stragglers& found = episodes.by_job()[job];
    std::vector<std::string> notes = describe_limits(found);
    if (!flags.periodic && !found.periodic.empty()) notes.push_back(describe_periodic(found));
    append(notes, describe_gaps(traces[job], jobs[job].selection.steps, found.unreadable));
    const std::string whose = jobs.size() > 1 ? fmt::format("In job {}: ", job + 1) : "";
    for (const std::string& note : notes)
      fmt::print(flags.json ? stderr : stdout, "{}{}\n", whose, note);
    is_damaged |= complain_of_damage(traces[job], found.unreadable);
  }
  return is_damaged ? 1 : 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_later_to(app);
  flags.trace.add_selection_to(app);
  app.add_flag("--json", flags.json, "Print one JSON object a line, for every episode");
  app.add_flag("--periodic", flags.periodic,
               "List the periodic output of rank 0 or evenly spaced ranks instead");
  // It finds more, and fewer false ones, in a trace too large to search whole. It is off because
  // that takes minutes. Use it when a listed stall matters. See journal/stalls-above-the-field.md.
  app.add_flag("--thorough", flags.thorough, "Search every value, however large the trace");
  add_number(app, "--top", 1, UINT32_MAX, flags.top,
             "Only the worst N; without --json, 20 by default");
  app.footer(
      "An episode is up to 128 steps in which a process, or several together, took far longer in "
      "a\n"
      "work region than it usually does there. Regrids and periodic output do not count.\n\n"
      "Examples:\n"
      "  laggard stragglers run.lag\n"
      "  laggard stragglers job1.lag job2.lag job3.lag\n"
      "  laggard stragglers run.lag --ranks 0-31 --json");
}

const Command kStragglers(Topic::kRead, "stragglers",
                          "List the times a process took far longer than usual", define, run);

}  // namespace
}  // namespace laggard::cli
