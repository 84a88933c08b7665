#include "salvage/settings.h"

#include <cmath>
#include <sstream>

#include "model/limits.h"

namespace laggard::salvage {

tree::RunSettings settings_of(std::span<const std::string> flags) {
  tree::RunSettings settings;
  for (const std::string& flag : flags) {
    std::istringstream words(flag);
    std::string name;
    std::getline(words, name, '=');
    const auto read_ppm = [&](uint32_t& ppm) {
      if (double share = 0; words >> share) ppm = std::lround(share * 1e6);
    };
    // These only shape the blocks, so the default serves in place of a value that cannot work.
    const auto read_within = [&](uint32_t least, uint32_t most, auto& setting) {
      if (uint32_t value = 0; words >> value && value >= least && value <= most) setting = value;
    };
    if (name == "--budget") words >> settings.budget_bytes;
    if (name == "--expected-steps") words >> settings.expected_steps;
    if (name == "--expected-seconds") words >> settings.expected_seconds;
    if (name == "--window-error") read_ppm(settings.window_error_ppm);
    if (name == "--region-error") read_ppm(settings.region_error_ppm);
    if (name == "--block-steps") read_within(1, kMaxBlockWindows, settings.block_steps);
    if (name == "--block-seconds") read_within(1, INT32_MAX, settings.block_seconds);
    if (name == "--tile-ranks") read_within(1, kMaxRanks, settings.tile_ranks);
    if (name == "--fan-in") read_within(2, kMaxRanks, settings.fan_in);
    if (name == "--no-clock") words >> std::boolalpha >> settings.no_clock;
    if (name == "--no-hosts") words >> std::boolalpha >> settings.no_hosts;
    if (name == "--description") words >> settings.description;
  }
  return settings;
}

}  // namespace laggard::salvage
