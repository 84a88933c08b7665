// Which times a segment can hold. Right checksums say nothing of a faulty writer, and readers add
// these times up and save a window for each step that they claim. Pure functions.
#pragma once

#include "segment/segment.pb.h"

namespace laggard::segment {

// 18 years. No process lives so long, and ten such spans still fit a signed number.
inline constexpr int64_t kAgesNs = int64_t{1} << 59;

// Moves each impossible figure to the nearest possible one, and returns whether there was any. The
// sealer does so, and a reader refuses a head that needs it. So no sealed head is ever refused,
// whatever a stray write has left in a ring.
bool limit_to_possible(stored::Process& process);

// `process` must be possible itself.
bool is_possible(const stored::Piece& piece, const stored::Process& process);

}  // namespace laggard::segment
