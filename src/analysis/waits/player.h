// Plays recorded steps through a model wait by wait, and chooses in each wait the partners that fit
// it. A search plays many thousands of lines of all ranks, so each takes as few passes as it can.
// One thread may use a player.
#pragma once

#include <span>
#include <vector>

#include "analysis/waits/following.h"

namespace laggard::analysis {

// Decoded values are rough, so other partners than the usual must leave less than this share of the
// misfit: over all steps so far, and in a single one.
inline constexpr double kLessInAll = 0.92;
inline constexpr double kLessInOne = 0.7;

// What the ranks spent on one meeting in one plane.
struct MeetingTimes {
  std::vector<float> work;
  std::vector<float> waits;
  float shortest_ns = 0;  // Of the waits of those that have the wait.
  bool has_waits = false;

  void add_up(const Sample& sample, size_t plane, const Meeting& meeting);
};

// How far decoding can have moved a rank's time from one meeting to the next.
double error_ns(const Sample& sample, size_t plane, const Meeting& meeting);

// Whether single steps are known, and not just ticks or widened windows.
bool has_single_steps(const Input& input);

// What all ranks have of the waiting that a model leaves unplayed, up to the shortest wait.
using Transfer = float (*)(std::span<const float> unplayed_ns, float shortest_ns);

class Player {
 public:
  // A rank's played clock is moved by this share of what its recorded wait differs. With none, the
  // errors of its work add up, and with all, those of its waits.
  static constexpr float kGain = 0.3F;

  // By rank.
  struct Lines {
    std::vector<float> clocks;
    std::vector<float> arrivals;
    std::vector<float> ends;
    std::vector<float> unplayed;
  };
  // What some partners leave of one wait.
  struct Misfit {
    float transfer_ns = 0;  // The mean, up to the shortest wait.
    // By squares, in which the few partners of one slow rank count among many ranks.
    double ns = 0;
    float lent_ns = 0;  // What the mean rank was lent. See play().
  };

  // It gives the model its `met`. Both must outlive it.
  Player(const Input& input, bool shows_steps, WaitModel& model, Lines& lines);

  bool shows_steps() const { return shows_steps_; }
  // Of the clocks in the wait at hand.
  double error_ns() const { return error_ns_; }
  // Whether that wait is the last of its step.
  bool ends_step(size_t place) const;

  // Where the step before is not known, a barrier is supposed to have ended it.
  void begin_plane();
  // Brings the ranks to a wait, and chooses its partners. Returns whether anybody waited.
  bool arrive(uint32_t plane, size_t place, const MeetingTimes& times);
  // Fills `ends` and `unplayed`. Ranks that pass a group's wait by are lent its transfer, and their
  // clocks put back by as much, so that all can be treated alike. By default that is the mean.
  Misfit play(size_t place, size_t whom, const MeetingTimes& times, Transfer transfer_of = nullptr);
  // Sets the clocks after a wait in which the ranks stayed so long beyond their partners' arrival.
  // One that stayed far longer than `common_ns` is moved in full if it `may_be_slow`.
  void leave(uint32_t plane, size_t place, std::span<const float> stayed_ns, float common_ns,
             bool may_be_slow);
  // Ranks that ended the part of the run before this one early wait that off in its first wait.
  bool follows_a_part(uint32_t plane, size_t place) const {
    return plane == 0 && place == 0 && input_.series.steps.first > 0;
  }

 private:
  uint8_t confirm_partners(size_t place, uint8_t recorded, const MeetingTimes& times);
  uint8_t choose_partners(size_t place, const MeetingTimes& times);
  Misfit measure(const MeetingTimes& times) const;
  float doubt_ns() const;

  const Input& input_;
  WaitModel& model_;
  Lines& lines_;
  std::vector<std::vector<double>> totals_ns_;  // By meeting and partners: the misfit so far.
  double error_ns_ = 0;
  bool shows_steps_;
};

}  // namespace laggard::analysis
