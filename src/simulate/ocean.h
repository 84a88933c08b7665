// A model of an adaptive-mesh ocean code: four phases of work regions, each followed by a
// wait for the neighbours, then a wait for all ranks, and now and then a regrid or output.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "simulate/pattern.h"

namespace laggard::simulate {

std::vector<Region> ocean_regions(uint32_t work_regions = kUsualWorkRegions);

std::unique_ptr<Pattern> make_ocean(const OceanModel& model, const HostLayout& hosts,
                                    uint64_t steps, uint64_t seed);

}  // namespace laggard::simulate
