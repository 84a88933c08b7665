#include "store/fork.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace laggard::store {

Fork::Fork(Context& context, const RunFiles& files, std::function<void()> on_news)
    : context_(context), files_(files), on_news_(std::move(on_news)) {}

void Fork::start(const RunState& state) {
  after_ = state.has_forked_after() ? std::optional(state.forked_after()) : std::nullopt;
  loaded_ = state.committed();
  peers_ = {};
  comparisons_ = {};
}

bool Fork::may_have_replaced(const RunState& copy) const {
  return after_ && !copy.has_forked_after() && copy.committed().records() > *after_;
}

void Fork::hear(uint32_t peer, const RunEntry& entry, const Mark& committed) {
  const RunState& state = entry.state();
  const bool is_merged = entry.standing() == RunEntry::MERGED;
  const std::shared_ptr<Comparison>& last = comparisons_.at(peer);
  if (last && last->differs && last->mark != state.committed()) comparisons_[peer].reset();
  if (state.committed() == committed || (is_merged && !is_in_question()))
    return peers_[peer].reset();
  peers_[peer] =
      std::make_unique<Peer>(Peer{.committed = state.committed(),
                                  .vote = state.vote().mark(),
                                  .is_merged = is_merged,
                                  .may_lack_records = state.may_lack_records(),
                                  .knows_fork = state.has_forked_after(),
                                  .refuted = {entry.refuted().begin(), entry.refuted().end()}});
}

// The store with the longer log looks up the other's last record. If its disk fails, it tries again
// with the peer's next word.
void Fork::advance(const Mark& committed) {
  for (uint32_t index = 0; index < kStores; ++index) {
    const std::unique_ptr<Peer>& peer = peers_[index];
    if (!peer || comparisons_[index] || peer->committed.records() == 0 ||
        peer->committed.records() > committed.records())
      continue;
    const auto comparison = comparisons_[index] =
        std::make_shared<Comparison>(Comparison{.mark = peer->committed, .differs = {}});
    const auto differs = std::make_shared<bool>();
    context_.read(
        [&files = files_, mark = peer->committed, differs] { *differs = files.contradicts(mark); },
        [this, index, comparison, differs](bool has_read) {
          if (comparisons_[index] != comparison) return;
          comparison->differs = *differs;
          if (has_read) return on_news_();
          comparison->mark.Clear();
        });
  }
}

// Empty until it is known.
std::optional<bool> Fork::differs_from(uint32_t peer, const Mark& committed) const {
  const Peer& theirs = *peers_[peer];
  if (theirs.committed.records() == 0) return false;
  if (theirs.committed.records() <= committed.records()) {
    const std::shared_ptr<Comparison>& comparison = comparisons_[peer];
    return comparison && comparison->mark == theirs.committed ? comparison->differs : std::nullopt;
  }
  if (std::ranges::count(theirs.refuted, committed.chain()) > 0) return true;
  // A longer log that is the same one soon gives this store its next record.
  return theirs.may_lack_records && committed == loaded_ ? std::nullopt : std::optional(false);
}

Fork::Verdict Fork::verdict(const Mark& committed) const {
  if (!is_in_question()) return Verdict::kStands;
  bool is_open = false;
  for (uint32_t peer = 0; peer < kStores; ++peer) {
    // Of two that both recover, the one that has gone on since the loss counts.
    const Peer* theirs = peers_[peer].get();
    if (!theirs || !(theirs->is_merged || (theirs->knows_fork && !after_))) continue;
    const std::optional<bool> differs = differs_from(peer, committed);
    if (differs.value_or(false)) return Verdict::kReplaced;
    is_open |= !differs;
  }
  if (is_open) return Verdict::kOpen;
  return after_ ? Verdict::kStands : verdict_on_last_record();
}

// A peer that knows of the fork takes none of these records. Only once both do is it certain that
// neither is just copying them.
Fork::Verdict Fork::verdict_on_last_record() const {
  uint32_t lacking = 0, knowing = 0;
  bool can_take = false;
  for (const std::unique_ptr<Peer>& peer : peers_) {
    if (!peer || !peer->is_merged || peer->committed.records() >= loaded_.records() ||
        peer->vote == loaded_)
      continue;
    ++lacking;
    knowing += peer->knows_fork;
    can_take |= peer->may_lack_records && peer->committed.records() > 0;
  }
  if (lacking < 2) return Verdict::kStands;
  if (knowing > 0) return knowing == 2 ? Verdict::kReplaced : Verdict::kOpen;
  return can_take ? Verdict::kOffered : Verdict::kStands;
}

void Fork::describe(const Mark& committed, RunEntry& entry) const {
  entry.set_offers_records(verdict(committed) == Verdict::kOffered);
  for (const std::shared_ptr<Comparison>& comparison : comparisons_) {
    if (comparison && comparison->differs.value_or(false))
      entry.add_refuted(comparison->mark.chain());
  }
}

}  // namespace laggard::store
