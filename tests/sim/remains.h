// What is left of a run outside its roles' memory: the log and the segments on disks, and the
// rings. The rule of custody is checked on these, and salvage starts from them.
#pragma once

#include <string>
#include <vector>

#include "sim/application.h"
#include "sim/history.h"

namespace laggard::sim {

// Of the stores. One that is being refilled or repaired is null.
using Disks = std::vector<const MemoryDisk*>;

// Before a host is given back. Throws Violation unless each of its ranks is settled, or in a
// segment that is synced on two stores or on the host's own disk.
void require_custody(const Application& application, uint32_t host, const History& history,
                     const Disks& disks);

// The trace that salvage makes of the log so far, all segments, and the rings that are left.
std::string salvage_remains(const Application& application, const History& history,
                            const Disks& disks, const tree::RunSettings& settings);

}  // namespace laggard::sim
