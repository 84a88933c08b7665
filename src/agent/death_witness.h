// Sees when a host's processes die while their agent is killed or stopped. Otherwise nobody could
// tell a death from a hang, and the ticks until the agent is back would be a gap for all ranks.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace laggard::tree {

// For a child of `agent` that outlives it. Returns once the folder's processes have ended, or the
// agent has gone and an earlier one's witness is still there.
void witness_deaths(const std::filesystem::path& rings, pid_t agent);

}  // namespace laggard::tree
