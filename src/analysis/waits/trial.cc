#include "analysis/waits/trial.h"

#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {

PartnerTrial::PartnerTrial(const Input& input, std::vector<Meeting> meetings,
                           std::span<const uint32_t> planes)
    : input_(input),
      meetings_(std::move(meetings)),
      planes_(planes.begin(), planes.end()),
      times_(planes.size() * meetings_.size()) {
  for_each_plane(times_.size(), [&](size_t i) {
    times_[i].add_up(input.sample, planes[i / meetings_.size()], meetings_[i % meetings_.size()]);
  });
}

Fit PartnerTrial::fit(std::vector<Partners> partners, size_t most_planes) const {
  Fit fit = {{meetings_, std::move(partners)}};
  fit.misfits_ns.resize(meetings_.size());
  std::vector<std::vector<float>> transfers_ns(meetings_.size());
  thread_local Player::Lines lines;
  Player player(input_, shows_steps_, fit.model, lines);
  double steps = 0;
  for (size_t i = 0; const uint32_t plane : first_of(planes_, most_planes)) {
    player.begin_plane();
    steps += input_.sample.weight(plane);
    for (const size_t place : indexes(meetings_.size())) {
      const MeetingTimes& times = times_[i++];
      if (!player.arrive(plane, place, times)) continue;
      const Player::Misfit misfit = player.play(place, fit.model.met.back(), times);
      const Meeting& meeting = meetings_[place];
      const float transfer_ns =
          meeting.among ? std::clamp<float>(mean(meeting.own(lines.unplayed)), 0, times.shortest_ns)
                        : misfit.transfer_ns;
      transfers_ns[place].push_back(transfer_ns);
      player.leave(plane, place, lines.unplayed, transfer_ns, true);
      fit.misfits_ns[place] += input_.sample.weight(plane) * misfit.ns;
    }
  }
  for (const size_t place : indexes(meetings_.size())) {
    fit.misfits_ns[place] /= steps;
    fit.model.meetings[place].transfer_ns = static_cast<float>(median(transfers_ns[place]));
  }
  fit.misfit_ns = sum(fit.misfits_ns);
  return fit;
}

}  // namespace laggard::analysis
