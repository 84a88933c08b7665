// Gives the agent rings whose regions are named after the program's code. The MPI library books
// time in numbered meters (see layout.h); these rings show what the meters stand for. Rings
// without meters pass through unchanged. One thread at a time, for the finder and all its rings.
#pragma once

#include <filesystem>
#include <memory>

#include "paths/naming.h"
#include "recorder/ring.h"

namespace laggard::paths {

// `finder` finds the rings of `folder`.
std::unique_ptr<RingFinder> with_named_code(std::unique_ptr<RingFinder> finder,
                                            const std::filesystem::path& folder,
                                            GivenShares given_shares = {});

}  // namespace laggard::paths
