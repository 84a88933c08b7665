// Says how much of the time between one thread's calls is waiting. That is the time between two
// polls of which the first found nothing, as far as it is too short for work or the thread napped.
// All times are in ticks. Plain arithmetic for one thread, which the MPI library includes.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "paths/layout.h"
#include "recorder/library/tick_rate.h"

namespace laggard::paths {

// kSync is a poll that does not say whether it found anything. kRemoteRead starts to read another
// process's memory, and kOnWindow is a call such as a lock or a flush.
enum class CallKind : uint8_t { kPoll, kSync, kRemoteRead, kOnWindow, kOther };

struct Call {
  uint8_t number;  // Its place in kCallNames.
  CallKind kind;
  Registers caller;
  uint64_t subject = 0;  // Stands for the requests that a poll asks about.

  bool is_poll() const { return kind == CallKind::kPoll || kind == CallKind::kSync; }
};

// Polls in vain, which each repeated the call before them at once.
struct Polls {
  int64_t until = 0;
  int64_t polls = 0;
  // One of these two is known, and stands for all.
  int64_t last_poll = -1;
  int64_t last_gap = -1;
};

// A timed wait is a nap only if its time runs out.
enum class Nap : uint8_t { kSleep, kYield, kTimedWait };

class PollingLoop {
 public:
  // Calls that follow each other this closely have no work between them worth the name.
  static constexpr int64_t kSpinGapNs = 1000;

  PollingLoop() = default;
  explicit PollingLoop(TickRate rate) : spin_gap_(rate.to_ticks(kSpinGapNs)) {}

  // Whether the last call was this very one, and polled in vain.
  bool is_repeated_by(const Call& call) const {
    return is_in_vain_ && call.caller.pc == pc_ && call.caller.sp == sp_;
  }

  // Returns how much of the time since the last call or nap was waiting. That is one span, into
  // which several naps are joined.
  int64_t begin_call(const Call& call, int64_t now) {
    const int64_t gap = now - std::exchange(changed_at_, now);
    int64_t idle = 0;
    follows_soon_ = has_paused_ = false;
    worked_after_idle_ = 0;
    if (is_in_vain_ && call.is_poll()) {
      // Programs also put syncs around their work. Only one that is repeated is a poll.
      const bool has_sync = call.kind == CallKind::kSync || kind_ == CallKind::kSync;
      if (has_sync && call.caller.pc != pc_) napped_ = 0;
      // A sleep that work follows is a nap only where it comes round after round.
      const uint64_t nap_before =
          std::exchange(last_rounds_nap_, napped_ > 0 || has_napped_ ? nap_pc_ : 0);
      if (now - napped_until_ > longest_delay() && nap_before != nap_pc_) napped_ = 0;
      if (napped_ > 0) known_nap_ = latest_nap_;
      idle = idle_part_of(gap, now);
      follows_soon_ = idle > 0 || has_napped_ || gap <= longest_delay();
    } else {
      // A program polls another's memory by reads that it completes one by one, and its own by
      // mere calls on the window. Neither has a write.
      const bool reads = call.kind == CallKind::kRemoteRead;
      const bool goes_on =
          call.kind == CallKind::kOnWindow || (reads && kind_ == CallKind::kOnWindow);
      const int unwritten = goes_on ? unwritten_calls_ : 0;
      if (unwritten >= kCallsOfPolling && gap <= spin_gap_) idle = gap;
      end();
      unwritten_calls_ = reads     ? kCallsOfPolling
                         : goes_on ? std::min(unwritten + 1, kCallsOfPolling)
                                   : 0;
    }
    kind_ = call.kind;
    pc_ = call.caller.pc;
    sp_ = call.caller.sp;
    subject_ = call.subject;
    napped_ = 0;
    has_napped_ = false;
    return idle;
  }

  // The time from the end of that span on.
  int64_t worked_after_idle() const { return worked_after_idle_; }

  // Whether the time before that call was no waiting only because it may have been a task amid a
  // spin. It may as well have been the loss of the core: see lost_cores.h.
  bool has_paused() const { return has_paused_; }

  void end_call(bool polled_in_vain, int64_t now) {
    const int64_t ticks = now - std::exchange(changed_at_, now);
    // A loop over several requests goes on while one is open, whatever it finds of the others.
    is_in_vain_ = polled_in_vain || (follows_soon_ && subject_ != open_subject_);
    if (!polled_in_vain) return;
    open_subject_ = subject_;
    if (ticks < kPauseGaps * spin_gap_) {
      spun_in_polls_ += ticks;
    } else if (is_spinning()) {
      longest_pause_ = std::max(ticks, longest_pause_ - longest_pause_ / kPausesKept);
      owed_ = std::min(
          owed_ + kOwedTimes * ticks / (spun_in_polls_ / kScale + 1) * (spun_in_gaps_ / kScale),
          kMostPausesOwed * longest_pause_);
    }
  }

  // In place of the two above for each.
  void note_repeats(const Polls& repeats) {
    const int64_t ticks = repeats.until - std::exchange(changed_at_, repeats.until);
    const int64_t known =
        std::min(repeats.polls * std::max(repeats.last_poll, repeats.last_gap), ticks);
    spun_in_polls_ += repeats.last_gap < 0 ? known : ticks - known;
    spun_in_gaps_ += repeats.last_gap < 0 ? ticks - known : known;
  }

  bool may_nap() const { return is_in_vain_ && nap_began_at_ == 0; }

  // Threads also yield and wait for each other, but then after work.
  bool may_be_nap(Nap nap, int64_t now) const {
    const int64_t gaps = nap == Nap::kYield ? kGapsBeforeYield : kGapsBeforeTimedWait;
    return nap == Nap::kSleep || now - changed_at_ - napped_ <= gaps * spin_gap_;
  }

  // A loop's first nap proves to be one when the next poll comes. One like it, from the same place
  // and as soon after the poll, is waiting from its start. Then this returns what begin_call would.
  std::optional<int64_t> begin_nap(Nap nap, uint64_t pc, int64_t now) {
    nap_began_at_ = now;
    nap_pc_ = pc;
    const int64_t delay = now - changed_at_;
    is_in_known_nap_ = nap != Nap::kTimedWait && pc == known_nap_.pc && !has_napped_ &&
                       napped_ == 0 && delay <= 2 * known_nap_.delay + longest_delay();
    if (napped_ == 0) latest_nap_ = {nap == Nap::kTimedWait ? 0 : pc, delay};
    if (!is_in_known_nap_) return {};
    worked_after_idle_ = 0;
    return idle_part_of(delay, now);
  }

  // Returns whether it was waiting for certain. One that is far too long must prove that again.
  bool end_nap(bool has_slept, int64_t now) {
    const int64_t began_at = std::exchange(nap_began_at_, 0);
    if (began_at == 0) return false;
    if (napped_ == 0) latest_nap_.ticks = now - began_at;
    if (std::exchange(is_in_known_nap_, false)) {
      has_napped_ = latest_nap_.ticks <= kLongestOfNaps * known_nap_.ticks + longest_delay();
      changed_at_ = has_napped_ ? now : began_at;
      if (has_napped_) return true;
    }
    if (!has_slept) return false;
    napped_ += now - began_at;
    napped_until_ = now;
    return false;
  }

  void forget_naps(int64_t now) {
    changed_at_ = now;
    napped_ = 0;
    has_napped_ = true;
  }

  // The longest time from now on that may yet prove to be waiting, without a nap.
  int64_t longest_idle_gap() const { return is_in_vain_ ? spin_gap_ : 0; }

  void end() {
    is_in_vain_ = follows_soon_ = false;
    unwritten_calls_ = 0;
    kind_ = CallKind::kOther;
    known_nap_ = {};
    last_rounds_nap_ = 0;
    is_in_known_nap_ = false;
    nap_began_at_ = spun_in_polls_ = spun_in_gaps_ = 0;
  }

 private:
  // In lengths of kSpinGapNs: the shortest loss of a core, and the shortest spin that is no mere
  // round of several requests.
  static constexpr int64_t kPauseGaps = 50;
  static constexpr int64_t kSpinGaps = 50;
  // The most that a loop does between a poll and these. An event loop in Python takes that long.
  static constexpr int64_t kGapsBeforeYield = 10;
  static constexpr int64_t kGapsBeforeTimedWait = 300;
  static constexpr int64_t kLongestOfNaps = 4;
  static constexpr int64_t kMostPausesOwed = 64;
  static constexpr int64_t kOwedTimes = 4;
  static constexpr int64_t kLongestOfPauses = 4;
  static constexpr int64_t kPausesKept = 8;
  // More than lie between two writes: a flush, an unlock and a lock.
  static constexpr int kCallsOfPolling = 4;
  static constexpr int64_t kScale = 64;

  struct PastNap {
    uint64_t pc = 0;
    int64_t delay = 0;  // After the poll.
    int64_t ticks = 0;
  };

  int64_t longest_delay() const { return kGapsBeforeTimedWait * spin_gap_; }
  bool is_spinning() const { return spun_in_polls_ + spun_in_gaps_ >= kSpinGaps * spin_gap_; }

  // A spin loses its core inside its polls and between them, as their lengths are. So a gap amid a
  // spin is such a loss if it is like those inside the polls, and only up to their due share.
  int64_t idle_part_of(int64_t gap, int64_t now) {
    if (gap - napped_ <= spin_gap_) {
      if (napped_ == 0) spun_in_gaps_ += gap;
      return gap;
    }
    if (napped_ == 0 && is_spinning()) {
      if (gap < kPauseGaps * spin_gap_) return 0;  // An interrupt, or a little work.
      if (owed_ > 0 && gap <= kLongestOfPauses * longest_pause_) {
        owed_ -= gap;
        return gap;
      }
      has_paused_ = true;
    }
    spun_in_polls_ = spun_in_gaps_ = 0;
    if (napped_ > 0) worked_after_idle_ = now - napped_until_;
    return napped_;
  }

  int64_t spin_gap_ = 0;
  int64_t changed_at_ = 0;
  // Of the last call.
  uint64_t pc_ = 0;
  uint64_t sp_ = 0;
  uint64_t subject_ = 0;
  CallKind kind_ = CallKind::kOther;
  bool follows_soon_ = false;  // It is a poll, and came soon or after a nap.
  bool is_in_vain_ = false;
  bool has_paused_ = false;
  int unwritten_calls_ = 0;  // On a window, in a row. A read counts for enough.

  uint64_t open_subject_ = 0;  // Of the last poll that found nothing.
  PastNap known_nap_;          // This loop has made it between two polls.
  PastNap latest_nap_;
  uint64_t nap_pc_ = 0;  // The latest one's, of any kind.
  uint64_t last_rounds_nap_ = 0;
  bool is_in_known_nap_ = false;
  int64_t nap_began_at_ = 0;
  bool has_napped_ = false;  // Since the last call, in a nap that is known.
  int64_t napped_ = 0;       // Since the last call, in naps that are not known.
  int64_t napped_until_ = 0;
  int64_t worked_after_idle_ = 0;

  int64_t spun_in_polls_ = 0;
  int64_t spun_in_gaps_ = 0;
  int64_t longest_pause_ = 0;
  int64_t owed_ = 0;
};

}  // namespace laggard::paths
