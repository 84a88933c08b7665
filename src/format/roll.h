// The roll: the ranks whose end a log holds. Every ledger has all of it, so neither a new root nor
// a reader of a damaged trace needs an earlier record. Those that read throw Error if a message
// does not fit a run of `ranks` ranks. Pure functions.
#pragma once

#include <vector>

#include "format/trace.pb.h"
#include "model/life.h"
#include "model/range.h"

namespace laggard::format {

// In whereabouts, the region of a death that only the roll tells of. An earlier record has more.
inline constexpr char kUnknownRegion[] = "an unknown region";

// In whichever form is smaller, which is at most a bit for each rank.
RankSet to_set(const std::vector<laggard::RankRange>& ranges);
std::vector<laggard::RankRange> from_set(const RankSet& set, uint32_t ranks);

// Those that have ended in that way, without those that are only ahead.
std::vector<laggard::RankRange> gone_ranks(const Roll& roll, ProcessState how, uint32_t ranks);
void add_gone_ranks(const std::vector<laggard::RankRange>& more, ProcessState how, uint32_t ranks,
                    Roll& roll);
// In any way.
std::vector<laggard::RankRange> gone_ranks(const Roll& roll, uint32_t ranks);
// Zero for an empty one.
uint64_t digest_of(const Roll& roll);

// Puts what a ledger of format 3 says of ends into today's form. Others stay as they are.
void upgrade(Ledger& ledger, uint32_t ranks);

}  // namespace laggard::format
