#include "query/export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "analysis/costs/cost_model.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "format/new_file.h"
#include "model/error.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/rank_sums.h"

namespace laggard::cli {
namespace {

// The most that Linux allows by default. A larger pipe wakes both of its ends less often.
constexpr int kPipeBytes = 1 << 20;

constexpr std::array<std::string_view, 6> kFormats = {"csv",      "jsonl",   "npy",
                                                      "perfetto", "weights", "costs"};

struct Flags {
  TraceFlags trace;
  std::string format;
  std::filesystem::path out = "-";
  bool times = false;
  bool each_step = false;
  bool counts = false;
};

std::string choose_format(const Flags& flags) {
  std::string name = flags.out == "-" ? "csv" : flags.out.extension().string().erase(0, 1);
  if (name == "json") name = "perfetto";
  if (!flags.format.empty()) name = flags.format;
  if (std::ranges::count(kFormats, name) == 0)
    throw Error("give --format csv, jsonl, npy, perfetto, weights or costs");
  return name;
}

void write(const Flags& flags, const query::Trace& trace, const query::Selection& selection,
           const query::Output& output) {
  const std::string format = choose_format(flags);
  if (flags.counts) {
    if (format == "npy") return query::export_counts_npy(trace, selection, output);
    const auto lines = format == "csv" ? query::export_counts_csv : query::export_counts_json_lines;
    return lines(trace, selection, output, flags.times);
  }
  if (format == "csv") return query::export_csv(trace, selection, output, flags.times);
  if (format == "jsonl") return query::export_json_lines(trace, selection, output, flags.times);
  if (format == "npy") return query::export_npy(trace, selection, output);
  if (format == "weights")
    return output(with_progress("Adding up the weights", [&] {
      return fmt::format("{}\n", fmt::join(weights_of(trace, selection), "\n"));
    }));
  if (format == "costs")
    return output(with_progress("Fitting the costs",
                                [&] { return analysis::costs_as_json(trace, selection); }));
  query::export_perfetto(trace, selection, output);
}

void tell_what_was_written(const Flags& flags, const query::Trace& trace,
                           const query::Selection& selection) {
  if (choose_format(flags) == "weights")
    return fmt::print(stderr, "Wrote {}: a weight for each of {}. Their mean is 1000.\n",
                      printable(flags.out.string()), count_text(selection.rank_count(), "rank"));
  if (choose_format(flags) == "costs")
    return fmt::print(stderr,
                      "Wrote {}: the time for each unit of each count, and each rank's speed.\n",
                      printable(flags.out.string()));
  const auto windows = trace.windows(selection.steps);
  if (flags.counts) {
    return fmt::print(
        stderr,
        "Wrote {}: {} x {} x {}, each summed over its window's steps.\n"
        "The ten largest are exact; the rest are within {:g}% of their count's maximum.\n",
        printable(flags.out.string()), count_text(windows.size(), "window"),
        count_text(selection.rank_count(), "rank"), count_text(trace.counts().size(), "count"),
        trace.header().window_error_ppm() / 1e4);
  }
  const auto saved = static_cast<size_t>(std::ranges::count_if(windows, &query::Window::saved));
  fmt::print(
      stderr,
      "Wrote {}: {} ({} of them gaps) x {} x {}, in nanoseconds.\n"
      "Steps are {}.\n"
      "Each region's ten slowest are exact; the rest are within {:g}% of their window's maximum.\n",
      printable(flags.out.string()), count_text(windows.size(), "window"), windows.size() - saved,
      count_text(selection.rank_count(), "rank"), count_text(selection.columns.size(), "region"),
      query::cuts_text(trace), trace.header().window_error_ppm() / 1e4);
  if (trace.has_sampled_regions()) {
    fmt::print(stderr,
               "That holds for the recorded values. Those of functions are estimates from samples, "
               "and error_ns takes that in.\n");
  }
  const auto is_widened = [&](const query::Window& window) {
    return window.saved() && trace.block(window.block).whole(window).steps.count > 1;
  };
  if (std::ranges::any_of(windows, is_widened)) {
    fmt::print(stderr, "The budget summed some steps into windows. {}\n",
               flags.each_step ? "That bound holds for their sums; the single steps are estimates."
                               : "--each-step estimates the single steps.");
  }
}

// Makes a pipe or a device such as /dev/null the standard output. Writing there replaces nothing.
// Another user's pipe is just a name that is taken.
bool goes_to_stdout(const std::filesystem::path& out) {
  if (out == "-" || out == "/dev/stdout") return true;
  struct stat found {};
  if (stat(out.c_str(), &found) != 0 || !(S_ISFIFO(found.st_mode) || S_ISCHR(found.st_mode)) ||
      (found.st_uid != geteuid() && found.st_uid != 0 && S_ISFIFO(found.st_mode)))
    return false;
  if (std::freopen(out.c_str(), "w", stdout) == nullptr) {
    throw Error("cannot write {}: {}", printable(out.string()), std::strerror(errno));
  }
  return true;
}

int run(const Flags& flags) {
  const std::string format = choose_format(flags);
  if (flags.times && format == "npy") {
    throw Error("npy holds only values; `laggard windows --json` has the time of each plane");
  }
  query::Trace trace = flags.trace.open();
  const query::Selection selection = flags.trace.selection(trace);
  const bool is_summed = format == "weights" || format == "costs";
  if (is_summed && (flags.times || flags.each_step))
    throw Error("{} are sums over the steps: leave out --times and --each-step", format);
  if (flags.counts && (is_summed || format == "perfetto"))
    throw Error("counts are written as csv, jsonl or npy");
  if ((flags.counts || format == "costs") && trace.counts().empty())
    throw Error("the trace has no counts");
  if (flags.each_step) trace = trace.by_step(selection.steps);
  if (goes_to_stdout(flags.out)) {
    if (format == "npy" && isatty(STDOUT_FILENO) != 0) throw Error("npy is binary: give --out");
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Only a pipe takes it, and it need not.
    write(flags, trace, selection, write_stdout);
    return 0;
  }
  format::NewFile::remove_drafts_on_signal();
  format::NewFile file(flags.out);
  if (format == "npy" && !flags.counts) {
    query::export_npy_file(trace, selection, file);
  } else {
    write(flags, trace, selection, [&](std::string_view bytes) { file.append(bytes); });
  }
  file.finish();
  tell_what_was_written(flags, trace, selection);
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_selection_to(app);
  add_value(app, "--format", "NAME", flags.format,
            "csv, jsonl, npy, perfetto, weights or costs; by default as --out ends");
  add_value(app, "-o,--out", "FILE", flags.out, "A new file; by default the standard output");
  app.add_flag("--times", flags.times,
               "In csv and jsonl, add each window's cut, beginning and length");
  // It gives a row for each step of a run over budget. It is off because only windows have the
  // bounds. Use it where a tool needs even steps. See journal/budget-ladder.md.
  app.add_flag("--each-step", flags.each_step,
               "Give single steps, as estimates where the budget summed them into windows");
  app.add_flag("--counts", flags.counts, "Write the counts, such as cells, instead of the times")
      ->excludes("--regions")
      ->excludes("--each-step");
  app.footer(
      "Examples:\n"
      "  laggard export run.lag --ranks 17 --out rank17.csv\n"
      "  laggard export run.lag --steps 1h- --regions advect,ice --out ranks.weights\n"
      "  laggard export run.lag --out run.costs\n"
      "  laggard export run.lag --steps 0-63 --format npy --out start.npy\n"
      "  laggard export run.lag --steps 1200-1210 --ranks 0-255 --format perfetto --out "
      "stall.json");
}

const Command kExport(Topic::kRead, "export",
                      "Write values as CSV, JSON Lines or .npy, for Perfetto, or as weights",
                      define, run);

}  // namespace
}  // namespace laggard::cli
