// What one store knows of a fork in one run's log. For the store's own thread.
//
// If two stores lose their disks, other records may take the places of those that only they held.
// Should such a disk come back, its log has to be set aside. But that is one more lost disk, so a
// store does it only on proof. That a peer speaks of a fork is none: a sound store may not have
// heard of it, and the peer may have been wrong about the loss. Either of these is proof:
//
// - A peer has committed a record, and this log has another in the same place.
// - Neither peer holds this log's last record, even as a vote, though both have recovered. Unless
//   two disks are lost, one of them always does. The records then come back if a peer can still
//   take them, and the log is set aside if both have gone on.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "store/context.h"
#include "store/run_files.h"

namespace laggard::store {

class Fork {
 public:
  enum class Verdict {
    kStands,
    kOpen,      // The store must not serve the run yet.
    kOffered,   // The same, until a peer has taken the records that only this log has.
    kReplaced,  // The log must be set aside.
  };

  // `on_news` is called when a verdict or describe() may have changed without any other call.
  Fork(Context& context, const RunFiles& files, std::function<void()> on_news);

  // With the state that the store has loaded, or has after it has set its log aside.
  void start(const RunState& state);

  // As RunState.forked_after.
  const std::optional<uint64_t>& after() const { return after_; }
  void note(uint64_t after) { after_ = after; }
  // Whether that copy may have records whose places others have taken.
  bool may_have_replaced(const RunState& copy) const;

  // The store has recovered the run, so the verdict is kStands from now on.
  void settle() { loaded_.Clear(); }
  // What a peer says of this same log.
  void hear(uint32_t peer, const RunEntry& entry, const Mark& committed);
  // Begins the comparisons that are due.
  void advance(const Mark& committed);
  Verdict verdict(const Mark& committed) const;
  void describe(const Mark& committed, RunEntry& entry) const;

 private:
  struct Peer {
    Mark committed;
    Mark vote;
    bool is_merged = false;
    bool may_lack_records = false;
    bool knows_fork = false;
    std::vector<uint64_t> refuted;  // As in RunEntry.
  };
  // Of a peer's commit mark with this log.
  struct Comparison {
    Mark mark;
    std::optional<bool> differs;  // Empty while the log is being read.
  };

  bool is_in_question() const { return loaded_.records() > 0; }
  std::optional<bool> differs_from(uint32_t peer, const Mark& committed) const;
  Verdict verdict_on_last_record() const;

  Context& context_;
  const RunFiles& files_;
  const std::function<void()> on_news_;
  std::optional<uint64_t> after_;
  Mark loaded_;
  std::array<std::unique_ptr<Peer>, kStores> peers_;  // Only those that may differ.
  std::array<std::shared_ptr<Comparison>, kStores> comparisons_;
};

}  // namespace laggard::store
