#include "cli/run_flags.h"

#include <cmath>
#include <regex>

#include "model/limits.h"

namespace laggard::cli {
namespace {

using Units = std::map<std::string, double>;

// Turns a decimal number with one of `units` into a whole number from `least` to `most`.
CLI::Validator amount(const Units& units, double least, double most, const char* wanted) {
  const auto check = [=](std::string& text) -> std::string {
    static const std::regex form(R"((\d{1,20}(?:\.\d{1,20})?(?:e-?\d{1,2})?) ?([a-z%]*))");
    const std::string lower = CLI::detail::to_lower(text);
    std::smatch parts;
    if (std::regex_match(lower, parts, form) && units.contains(parts[2])) {
      const double number = std::round(std::stod(parts[1]) * units.at(parts[2]));
      if (number >= least && number <= most) {
        text = fmt::format("{:.0f}", number);
        return {};
      }
    }
    return fmt::format("'{}' is not {}", text, wanted);
  };
  return {check, ""};
}

CLI::Validator byte_size() {
  Units units = {{"", 1}, {"b", 1}};
  int power = 0;
  for (const std::string prefix : {"k", "m", "g", "t"}) {
    units[prefix] = units[prefix + "b"] = std::pow(1000, ++power);
    units[prefix + "ib"] = std::pow(1024, power);
  }
  return amount(units, 1, 1e15, "a size such as 500MB or 2GB");
}

CLI::Validator share_in_ppm(double most, const char* wanted) {
  return amount({{"", 1e6}, {"%", 1e4}}, 1, most, wanted);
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
  add_number(app, "--block-steps", 1, kBlockSteps, settings.block_steps,
             "Steps coded together; fewer are saved sooner and take more room [64]");
  add_number(app, "--block-seconds", 1, kYearSeconds, settings.block_seconds,
             "Save a shorter block after this long [120]");
  add_number(app, "--deadline-seconds", 1, kYearSeconds, settings.deadline_seconds,
             "Give up on missing rows after this long [only once the other ranks end]")
      ->each([&settings](const std::string&) { settings.waits_while_rings_last = false; });
  add_number(app, "--tile-ranks", 1, 8192, settings.tile_ranks,
             "Ranks in a tile [1024, or 2048 from 32768 ranks up]");
  add_number(app, "--fan-in", 2, 4096, settings.fan_in,
             "Children of an inner node [16, or 8 with those larger tiles]");
  // `replay` passes these to its aggregators.
  app.add_flag("--no-clock", settings.no_clock)->group("");
  app.add_flag("--no-hosts", settings.no_hosts)->group("");
}

}  // namespace laggard::cli
