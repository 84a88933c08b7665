#include "cli/run_flags.h"

#include "cli/amounts.h"
#include "model/limits.h"

namespace laggard::cli {

namespace {

// Of two transforms, CLI11 applies the later one first.
std::string with_usual_unit(const std::string& time) {
  if (time.ends_with('m')) return time + "in";
  return !time.empty() && time.find_first_not_of("0123456789.") == std::string::npos ? time + 's'
                                                                                     : time;
}

}  // namespace

void add_run_flags(CLI::App& app, tree::RunSettings& settings) {
  constexpr uint64_t kYearSeconds = uint64_t{366} * 24 * 3600;
  const Section section(app, "Trace");
  add_value(app, "--budget", "SIZE", settings.budget_bytes, "Hard cap on the trace's size [1GB]")
      ->transform(byte_size());
  add_number(app, "--expected-steps", 1, uint64_t{1} << 48, settings.expected_steps,
             "The length over which to spread the budget");
  add_number(app, "--expected-seconds", 0, kYearSeconds, settings.expected_seconds,
             "The same as a time, if the steps are not known; 0 for no plan");
  add_value(app, "--window-error", "SHARE", settings.window_error_ppm,
            "Largest error, of the window's maximum [2%]")
      ->transform(
          share_in_ppm(ErrorBounds{}.window_ppm, "a share from 0.0001% to 2%, such as 0.01 or 1%"));
  add_value(app, "--region-error", "SHARE", settings.region_error_ppm,
            "Largest error, of the region's maximum, while the budget allows [10%]")
      ->transform(share_in_ppm(1e6, "a share from 0.0001% to 100%, such as 0.05 or 5%"));
  add_number(app, "--block-steps", 1, kMaxBlockWindows, settings.block_steps,
             "Steps coded together; fewer are saved sooner and take more room [64 to 256]");
  add_number(app, "--block-seconds", 1, kYearSeconds, settings.block_seconds,
             "Save a shorter block after this long [120]");
  add_number(app, "--deadline-seconds", 1, kYearSeconds, settings.deadline_seconds,
             "Give up on missing rows after this long [only once the other ranks end]")
      ->each([&settings](const std::string&) { settings.waits_while_rings_last = false; });
  add_number(app, "--tile-ranks", 1, 8192, settings.tile_ranks,
             "Ranks in a tile [1024, or 2048 from 32768 ranks up]");
  add_number(app, "--fan-in", 2, 4096, settings.fan_in,
             "Children of an inner node [16, or 8 with those larger tiles]");
  add_value(app, "--hang-after", "TIME", settings.hang_after_seconds,
            "Tell of no hang that is shorter than this, such as 90s or 5min [10s]")
      ->transform(span_in_seconds())
      ->transform(with_usual_unit)
      ->group("Alerts");
  // `replay` passes these to its aggregators.
  app.add_flag("--no-clock", settings.no_clock)->group("");
  app.add_flag("--no-hosts", settings.no_hosts)->group("");
}

}  // namespace laggard::cli
