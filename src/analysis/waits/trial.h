// Tries sets of partners for one order of meetings, on a few planes whose times are added up once
// for all of them. Any thread may try.
#pragma once

#include <span>
#include <vector>

#include "analysis/waits/player.h"

namespace laggard::analysis {

class PartnerTrial {
 public:
  // The input must outlive it. It uses all workers.
  PartnerTrial(const Input& input, std::vector<Meeting> meetings, std::span<const uint32_t> planes);

  // Gives the model and its misfits, which go by squares, in so many of the planes. Every slow
  // transfer counts as misfit, since the wrong partners would otherwise explain any wait.
  Fit fit(std::vector<Partners> partners, size_t most_planes = SIZE_MAX) const;

 private:
  const Input& input_;
  bool shows_steps_ = has_single_steps(input_);
  std::vector<Meeting> meetings_;
  std::vector<uint32_t> planes_;
  std::vector<MeetingTimes> times_;  // By plane and meeting.
};

}  // namespace laggard::analysis
