// Codes a whole block in one process, with the calls that a tree of aggregators makes. For tests,
// benchmarks and experiments. Pure functions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "codec/codec.h"

namespace laggard::codec {

// `tiles` holds each tile's windows.
Summary summarize_block(const BlockShape& shape, std::span<const Grid> tiles);

struct Sections {
  std::vector<std::string> tiles;
  std::vector<std::string> inner;  // In the order that BlockDecoder takes.
  std::vector<Trial> trials{};     // Of each tile.
};

// `trials` are those of the block before, if any.
Sections encode_block(const BlockShape& shape, const Tallies& tallies, std::span<const Grid> tiles,
                      std::optional<Mode> mode = {}, std::span<const Trial> trials = {});

// Describes the first decoded value that breaks a promise, or returns nothing.
std::string find_broken_promise(const BlockShape& shape, const Tallies& tallies, const Grid& truth,
                                const Grid& decoded);

}  // namespace laggard::codec
