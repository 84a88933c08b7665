// How a segment's parts lie in its bytes, for its writer and its readers:
//
//     Frame, Head, the pieces of each process, Head, Frame
//
// Every row depends on the head, so there is one at either end. Each piece has a checksum of its
// own, so damage to one costs only its step. Little-endian, stored as declared.
#pragma once

#include <cstdint>
#include <string_view>

#include "format/record.h"

namespace laggard::segment {

inline constexpr std::string_view kMagic = "LAGSEG";
inline constexpr uint16_t kVersion = 1;
// Of heard segments, whose rows an earlier release would take for a program's steps.
inline constexpr uint16_t kHeardVersion = 2;

struct Frame {
  char magic[6];
  uint16_t version;
  uint64_t head_bytes;
  uint64_t head_checksum;
};
static_assert(sizeof(Frame) == 24);

// Followed by a stored::Piece.
struct PieceFrame {
  uint32_t checksum;
  uint32_t bytes;
};

// `offset` is the frame's among its process's pieces, so that no piece passes in another place.
inline uint32_t checksum_of_piece(std::string_view piece, uint64_t offset) {
  return static_cast<uint32_t>(format::checksum(piece) + offset) | 1;
}

}  // namespace laggard::segment
