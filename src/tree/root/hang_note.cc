#include "tree/root/hang_note.h"

#include <utility>

#include "format/process_facts.h"
#include "tree/census/whereabouts.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A note has so many regions by name, which takes about a kilobyte.
constexpr size_t kMostRegions = 16;
// The question goes down with one heartbeat, and the answer comes up with the next.
constexpr net::Time kTimeToAsk = 2 * kBeat;

}  // namespace

// Long steps look like hangs. So a stall must be twice as long as any before, and each further note
// waits until it has doubled.
std::optional<format::Block> HangNote::review(const Standing& at, const HangWatch& hangs,
                                              net::Time now, int64_t now_ns) {
  if (std::exchange(stall_began_at_, hangs.stepped_at()) != hangs.stepped_at()) {
    asked_at_.reset();
    noted_stall_ = {};
  }
  const wire::Progress& progress = at.progress;
  const net::Time stall = hangs.stalled_for(now);
  const net::Time due = std::max({kHang, 2 * hangs.longest_stall(), 2 * noted_stall_});
  if (stall < due - kTimeToAsk || at.is_resting || at.is_in_debt || !progress.may_drop() ||
      progress.silent() > 0)
    return std::nullopt;
  const std::vector<Whereabouts> places = whereabouts_if_hung(progress);
  if (places.empty()) return std::nullopt;
  if (!asked_at_ || now - *asked_at_ >= kNotePatience) {
    asked_at_ = now;
    asked_ns_ = now_ns;
  }
  const wire::Pace::Unsettled& answer = progress.pace().unsettled();
  if (stall < due || at.whole_end() > at.settled || answer.asked_ns() != asked_ns_ ||
      answer.ranks() < progress.running())
    return std::nullopt;
  asked_at_.reset();
  // An answer from before the hang's block would have that block's time too.
  if (answer.first_step() != at.settled) return std::nullopt;

  noted_stall_ = stall;
  format::Block block;
  block.set_first_step(at.settled);
  for (const Whereabouts& some : places) *block.add_whereabouts() = format::to_message(some);
  Endings times = format::from_message(answer.times(), at.ranks);
  times.tails = shortened(std::move(times.tails), kMostRegions);
  *block.mutable_note() = format::to_message(times);
  return block;
}

}  // namespace laggard::tree
