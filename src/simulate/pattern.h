// Synthetic runs. A value depends only on the settings, its step, its rank and its region, so any
// rank range can be computed alone, in any order and on any machine.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "import/source.h"
#include "simulate/hosts.h"
#include "simulate/ocean_model.h"

namespace laggard::simulate {

// Something that a pattern does on purpose, for a reader to find.
struct PlantedEvent {
  std::string_view kind;
  StepRange steps;
  std::vector<uint32_t> ranks;
  std::optional<size_t> region;  // A straggler's. Other events slow all work regions.
  int64_t excess_ns = 0;         // A straggler's.
};

class Pattern : public Source {
 public:
  virtual void list_planted(const std::function<void(const PlantedEvent&)>& /*take*/) const {}

 protected:
  using Source::Source;
};

struct PatternKind {
  std::string_view name;
  std::string_view purpose;
  std::optional<OceanModel> model;  // Without one, values are independent and uniform.
};

std::span<const PatternKind> pattern_kinds();

// Throws Error for an unknown name.
std::unique_ptr<Pattern> make_pattern(std::string_view name, const HostLayout& hosts,
                                      uint64_t steps, uint64_t seed);

// The same run with so many regions, as if more of its code had timers. The added ones are work,
// with the values that the work regions have under the following seeds. Zero stands for the
// pattern's own number, and fewer than that throw Error.
std::unique_ptr<Pattern> make_pattern(std::string_view name, const HostLayout& hosts,
                                      uint64_t steps, uint64_t seed, size_t regions);

}  // namespace laggard::simulate
