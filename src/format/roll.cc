#include "format/roll.h"

#include <string>

#include "format/process_facts.h"
#include "format/record.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::format {

using Ranks = std::vector<laggard::RankRange>;

RankSet to_set(const Ranks& ranges) {
  RankSet set;
  *set.mutable_runs() = to_runs(ranges);
  const size_t bytes = ranges.empty() ? 0 : (ranges.back().end() + 7) / 8;
  if (set.ByteSizeLong() <= bytes + 2) return set;
  set.clear_runs();
  std::string& bits = *set.mutable_bits() = std::string(bytes, '\0');
  for (const laggard::RankRange range : ranges) {
    for (uint32_t rank = range.first; rank < range.end(); ++rank)
      bits[rank / 8] = static_cast<char>(bits[rank / 8] | 1 << rank % 8);
  }
  return set;
}

Ranks from_set(const RankSet& set, uint32_t ranks) {
  if (set.bits().empty()) return from_runs(set.runs(), ranks);
  Ranks ranges;
  for (size_t rank = 0; rank < 8 * set.bits().size(); ++rank) {
    if ((set.bits()[rank / 8] >> rank % 8 & 1) == 0) continue;
    if (rank >= ranks) throw Error("a list of ranks is invalid");
    if (ranges.empty() || ranges.back().end() != rank)
      ranges.push_back({static_cast<uint32_t>(rank), 0});
    ++ranges.back().count;
  }
  return ranges;
}

Ranks gone_ranks(const Roll& roll, ProcessState how, uint32_t ranks) {
  if (how == ProcessState::kEnded) return from_set(roll.status_unknown(), ranks);
  return from_set(how == ProcessState::kDied ? roll.died() : roll.finished(), ranks);
}

void add_gone_ranks(const Ranks& more, ProcessState how, uint32_t ranks, Roll& roll) {
  if (more.empty()) return;
  Ranks all = gone_ranks(roll, how, ranks);
  append(all, more);
  RankSet* const set = how == ProcessState::kEnded  ? roll.mutable_status_unknown()
                       : how == ProcessState::kDied ? roll.mutable_died()
                                                    : roll.mutable_finished();
  *set = to_set(merged(std::move(all)));
}

Ranks gone_ranks(const Roll& roll, uint32_t ranks) {
  Ranks gone;
  for (const ProcessState how : kWaysToEnd) append(gone, gone_ranks(roll, how, ranks));
  return merged(std::move(gone));
}

uint64_t digest_of(const Roll& roll) {
  return roll.ByteSizeLong() == 0 ? 0 : checksum(roll.SerializeAsString());
}

void upgrade(Ledger& ledger, uint32_t ranks) {
  if (ledger.departed().empty() && ledger.leaving().empty()) return;
  Ranks finished, died;
  const auto take = [&](const RankRuns& runs, bool have_died) {
    append(have_died ? died : finished, from_runs(runs, ranks));
  };
  for (const Format3Departed& tile : ledger.departed()) {
    for (const Departure& some : tile.ranks()) take(some.ranks(), some.died());
    take(tile.just_finished(), false);
    ledger.set_launch(ledger.launch() - tile.launch());
  }
  for (const Format3Leaving& some : ledger.leaving()) {
    if (!some.is_settled()) continue;
    take(some.ranks(), some.died());
    ledger.set_launch(ledger.launch() - some.launch());
  }
  *ledger.mutable_roll()->mutable_finished() = to_set(merged(std::move(finished)));
  *ledger.mutable_roll()->mutable_died() = to_set(merged(std::move(died)));
  ledger.clear_departed();
  ledger.clear_leaving();
  ledger.clear_listed_only();
}

}  // namespace laggard::format
