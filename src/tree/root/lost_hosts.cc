#include "tree/root/lost_hosts.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "format/process_facts.h"
#include "format/roll.h"
#include "model/sequences.h"
#include "model/text.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Each try is a census of the whole tree.
constexpr net::Time kBetweenTries = 1s;

// A rank that ran when it was sealed is not silent while its segment speaks for it.
bool misses_hosts(const wire::Progress& progress) {
  return progress.silent() > 0 || progress.running() > progress.active();
}

}  // namespace

void LostHosts::note_ledger(const format::Ledger& ledger, uint32_t ranks) {
  ranks_ = ranks;
  *ended_.mutable_ranks() =
      format::to_runs(format::gone_ranks(ledger.roll(), ProcessState::kEnded, ranks));
  awaits_last_rows_ =
      !without(proven_ranks(ledger, ranks), format::from_set(ledger.roll().lost(), ranks)).empty();
  for (const format::Silence& note : ledger.silences()) {
    if (!note.has_doubt_ns()) continue;
    const std::string text = to_text(format::from_runs(note.ranks(), ranks));
    if (proven_.try_emplace(text, note).second)
      spdlog::warn("ranks {} are gone with their host {}", text, printable(note.host()));
  }
}

// Every agent without a ring says when its host started, and most started before the run.
void LostHosts::hear(const Proof& proof, const BlockClock& clock) {
  const wire::Progress& progress = clock.progress();
  const bool precedes_run = proof.gone.has_rebooted() && progress.has_first_opened_ns() &&
                            proof.gone.ago_ns() > proof.received_ns - progress.first_opened_ns();
  if (!misses_hosts(progress) || precedes_run) return;
  wire::Gone names = proof.gone;
  names.clear_ago_ns();
  proofs_.insert_or_assign(names.SerializeAsString(), proof);
}

void LostHosts::confirm(const wire::Gone& gone, wire::Status& status) const {
  std::vector<RankRange> meant = ranks_meant(gone, ended_, ranks_);
  for (const auto& [text, note] : proven_) append(meant, ranks_meant(gone, note, ranks_));
  for (const RankRange range : merged(std::move(meant))) {
    format::RankRange& told = *status.add_gone_ranks();
    told.set_first(range.first);
    told.set_count(range.count);
  }
}

// A leaf that has just moved has yet to hear its agents, and to find its segments.
std::optional<SilenceOrder> LostHosts::take_order(const BlockClock& clock, bool has_fallback,
                                                  net::Time now) {
  const wire::Progress& progress = clock.progress();
  const Patience& patience = clock.patience();
  if (!misses_hosts(progress)) proofs_.clear();
  if (now < next_try_at_ || patience.restarted_at() > now - kSilence) return std::nullopt;
  SilenceOrder order{.is_all_the_order = true};
  order.stops_waiting = !has_fallback && !clock.standing().awaits_rows(now) &&
                        progress.complete() <= clock.standing().settled &&
                        patience.moved_at() <= now - kHang &&
                        patience.restarted_at() <= now - kStall;
  for (auto& [names, proof] : std::exchange(proofs_, {})) order.proofs.push_back(std::move(proof));
  if (order.proofs.empty() && !(order.stops_waiting && awaits_last_rows_)) return std::nullopt;
  next_try_at_ = now + kBetweenTries;
  return order;
}

}  // namespace laggard::tree
