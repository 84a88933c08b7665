#include "cli/run_flags.h"

#include <fmt/format.h>

#include <cmath>
#include <regex>

#include "cli/command.h"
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
  return amount({{"", 1},
                 {"b", 1},
                 {"k", 1e3},
                 {"kb", 1e3},
                 {"kib", 0x1p10},
                 {"m", 1e6},
                 {"mb", 1e6},
                 {"mib", 0x1p20},
                 {"g", 1e9},
                 {"gb", 1e9},
                 {"gib", 0x1p30},
                 {"t", 1e12},
                 {"tb", 1e12},
                 {"tib", 0x1p40}},
                1, 1e15, "a size such as 500MB or 2GB");
}

CLI::Validator share_in_ppm(double most, const char* wanted) {
  return amount({{"", 1e6}, {"%", 1e4}}, 1, most, wanted);
}

}  // namespace

void RunFlags::add_to(CLI::App& app) {
  constexpr uint64_t kYearSeconds = uint64_t{366} * 24 * 3600;
  const auto add = [&](const char* flag, auto& value, const char* type, const CLI::Validator& check,
                       const char* help) {
    app.add_option(flag, value, help)->type_name(type)->transform(check)->group("Trace");
  };
  add("--budget", settings.budget_bytes, "SIZE", byte_size(), "Hard cap on the trace's size [1GB]");
  add("--expected-steps", settings.expected_steps, "N", whole_number(1, uint64_t{1} << 48),
      "The length over which to spread the budget");
  add("--expected-seconds", settings.expected_seconds, "N", whole_number(0, kYearSeconds),
      "The same as a time, if the steps are not known; 0 for no plan");
  add("--window-error", settings.window_error_ppm, "SHARE",
      share_in_ppm(ErrorBounds{}.window_ppm, "a share from 0.0001% to 2%, such as 0.01 or 1%"),
      "Largest error, of the window's maximum [2%]");
  add("--region-error", settings.region_error_ppm, "SHARE",
      share_in_ppm(1e6, "a share from 0.0001% to 100%, such as 0.05 or 5%"),
      "Largest error, of the region's maximum, while the budget allows [10%]");
  add("--block-steps", settings.block_steps, "N", whole_number(1, kBlockSteps),
      "Steps coded together; fewer are saved sooner and take more room [64]");
  add("--block-seconds", settings.block_seconds, "N", whole_number(1, kYearSeconds),
      "Save a shorter block after this long [120]");
  add("--deadline-seconds", settings.deadline_seconds, "N", whole_number(1, kYearSeconds),
      "Give up on missing rows after this long [900]");
  add("--tile-ranks", settings.tile_ranks, "N", whole_number(1, 8192),
      "Ranks in a tile [1024, or 2048 from 32768 ranks up]");
  add("--fan-in", settings.fan_in, "N", whole_number(2, 4096),
      "Children of an inner node [16, or 8 with those larger tiles]");
  // `replay` passes these to its aggregators.
  app.add_flag("--no-clock", settings.no_clock)->group("");
  app.add_flag("--no-hosts", settings.no_hosts)->group("");
}

std::vector<std::string> RunFlags::as_arguments() const {
  std::vector<std::string> words{
      fmt::format("--budget={}", settings.budget_bytes),
      settings.expected_steps != 0
          ? fmt::format("--expected-steps={}", settings.expected_steps)
          : fmt::format("--expected-seconds={}", settings.expected_seconds),
      fmt::format("--window-error={:.6f}", settings.window_error_ppm / 1e6),
      fmt::format("--region-error={:.6f}", settings.region_error_ppm / 1e6),
      fmt::format("--block-steps={}", settings.block_steps),
      fmt::format("--block-seconds={}", settings.block_seconds),
      fmt::format("--deadline-seconds={}", settings.deadline_seconds),
      fmt::format("--no-clock={}", settings.no_clock),
      fmt::format("--no-hosts={}", settings.no_hosts)};
  if (settings.tile_ranks != 0)
    words.push_back(fmt::format("--tile-ranks={}", settings.tile_ranks));
  if (settings.fan_in != 0) words.push_back(fmt::format("--fan-in={}", settings.fan_in));
  return words;
}

}  // namespace laggard::cli
