#include "analysis/waits/following.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "analysis/fit/noise.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

#include "analysis/patterns/structure.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Decoded values are rough, so other partners than the usual must leave less than this share of the
// misfit: over all steps so far, and in a single one.
constexpr double kLessInAll = 0.92;
constexpr double kLessInOne = 0.7;
// A rank's time passes the played one by less than this share of a step through decoding alone.
constexpr double kLeastSlowTransfer = 0.015;
// Nor does it by more than so many times the error of decoding.
constexpr double kErrorsApart = 3;
// A partner that the model lacks comes just as its rank leaves in every step. So a link is slow if
// that was not so in this many steps, where each in which it was counts against by this much.
constexpr float kLeastVotes = 4;
constexpr float kVoteAgainst = 0.33F;
// A rank's played clock is moved by this share of what its recorded wait differs. With none, the
// errors of its work add up, and with all, those of its waits.
constexpr float kGain = 0.3F;
// While partners are sought, it is moved in full if that is so many times the error of decoding. A
// slow transfer would otherwise count against the true partners again in each later wait.
constexpr double kErrorsOfTransfer = 2;
// Then too, leaving before a partner has come counts so many times more than staying on, since no
// transfer explains it.
constexpr float kCostOfLeavingEarly = 2;
// Each round of following all steps finds the slow links of one more wait.
constexpr size_t kMostRounds = 3;

// A few values of the ranks without a slow link. One link can serve over half of a small run.
std::vector<float> sound_ones(std::span<const float> ns) {
  std::vector<float> few = thinned(ns, kFewestRanks);
  std::ranges::sort(few);
  const float low_ns = few[few.size() / 10];
  const float usual_ns = few[few.size() / 3];
  if (few.size() < kFewestPlanes) return few;
  return filtered(
      few, [&](float of) { return of <= usual_ns + kDeviationsApart * (usual_ns - low_ns); });
}

// What all ranks have of the unplayed waiting. It is no longer than the shortest wait.
float common_ns(std::span<const float> unplayed_ns, float shortest_ns) {
  return static_cast<float>(
      std::clamp<double>(middle(thinned(unplayed_ns, kFewestRanks)), 0, shortest_ns));
}

double misfit_ns(std::span<const float> unplayed_ns, float shortest_ns) {
  const float transfer_ns = common_ns(unplayed_ns, shortest_ns);
  const auto off_ns = [&](size_t i) { return std::abs(unplayed_ns[i] - transfer_ns); };
  return sum_over(unplayed_ns.size(), off_ns) / unplayed_ns.size();
}

// As common_ns(), where squares are compared. It is many times quicker, and most of the search.
float mean_transfer_ns(std::span<const float> unplayed_ns, float shortest_ns) {
  return static_cast<float>(std::clamp<double>(mean(unplayed_ns), 0, shortest_ns));
}

// The misfit by squares, in which the few partners of one slow rank count among many ranks.
double root_square_ns(std::span<const float> unplayed_ns, float shortest_ns, float doubt_ns) {
  const float transfer_ns = mean_transfer_ns(unplayed_ns, shortest_ns);
  const auto square = [&](size_t i) {
    const float ns = unplayed_ns[i] - transfer_ns;
    const float early_ns = std::min(unplayed_ns[i] + doubt_ns, 0.0F);
    return ns * ns + kCostOfLeavingEarly * early_ns * early_ns;
  };
  return std::sqrt(sum_over(unplayed_ns.size(), square) / unplayed_ns.size());
}

// How far decoding can have moved a rank's time from one meeting to the next.
double error_ns(const Sample& sample, size_t plane, const Meeting& meeting) {
  const auto square = [&](size_t of) { return std::pow(sample.error_ns(plane, of), 2); };
  return std::sqrt(sum_of(meeting.work, square) + sum_of(meeting.waits, square));
}

// Whether a value lies about so far over `base_ns`. Waiting seems shorter than its cause, since the
// noise of the known partners takes up some of it.
bool has_about(std::span<const float> sorted, float base_ns, float ns) {
  return has_any(sorted, base_ns + ns * 3 / 4, base_ns + ns * 3 / 2);
}

// What a model left of one step's waits.
struct Left {
  double steps = 0;
  double misfit_ns = 0;
  double common_ns = 0;

  Left() = default;
  Left(double steps, std::span<const float> unplayed_ns, float shortest_ns)
      : steps(steps),
        misfit_ns(analysis::misfit_ns(unplayed_ns, shortest_ns)),
        common_ns(mean(unplayed_ns)) {}
};

void add_up(std::span<const Left> all, Fit& fit) {
  const double steps = sum_of(all, &Left::steps);
  const double usual_ns = median(mapped(all, &Left::common_ns));
  for (const Left& of : all) {
    fit.pooled_ns += of.steps / steps * of.misfit_ns;
    fit.common_ns += of.steps / steps * std::max(of.common_ns, 0.0);
    fit.unsteady_ns += of.steps / steps * std::abs(of.common_ns - usual_ns);
  }
}

// What is known of a rank's transfers in one wait from following all steps before.
enum class Link : uint8_t {
  kUnknown,
  kLong,  // Its waits were too long all in all, which shows far less than a single step can.
  kSlow,  // It often stayed on when no other rank's arrival could be the reason.
};
using Links = std::vector<std::vector<Link>>;  // By meeting and rank.

using Transfer = float (*)(std::span<const float> unplayed_ns, float shortest_ns);

class Follower {
 public:
  // Slow transfers are told apart only with `links`.
  Follower(const Input& input, WaitModel model, Links links = {}, Transfer transfer_of = common_ns)
      : input_(input),
        transfer_of_(transfer_of),
        fit_{std::move(model)},
        links_(std::move(links)),
        totals_ns_(meetings().size(), std::vector<double>(fit_.model.partners.size())),
        lasting_ns_(meetings().size(), std::vector<float>(input.sample.ranks())),
        votes_(lasting_ns_),
        arrived_ns_(lasting_ns_),
        freed_ns_(lasting_ns_) {
    fit_.model.met.clear();
    fit_.misfits_ns.resize(meetings().size());
    transfers_ns_.resize(meetings().size());
    for (std::vector<float>* line :
         {&clocks_, &arrivals_, &waited_, &ends_, &unplayed_, &in_step_, &elapsed_, &late_})
      line->resize(input.sample.ranks());
  }

  Fit follow(std::span<const uint32_t> planes) {
    std::vector<Left> left;
    for (const uint32_t plane : planes) {
      // Where the step before is not known, a barrier is supposed to have ended it.
      if (!input_.sample.whole()) {
        std::ranges::fill(clocks_, 0.0F);
        pending_ = {};
      }
      std::ranges::fill(in_step_, 0.0F);
      float shortest_ns = 0;
      for (size_t meeting = 0; meeting < meetings().size(); ++meeting)
        shortest_ns += meet(plane, meeting);
      left.emplace_back(input_.sample.weight(plane), in_step_, shortest_ns);
    }
    for (size_t place = 0; place < meetings().size(); ++place) {
      fit_.misfits_ns[place] /= sum_of(left, &Left::steps);
      fit_.model.meetings[place].transfer_ns = static_cast<float>(median(transfers_ns_[place]));
    }
    fit_.misfit_ns = sum(fit_.misfits_ns);
    add_up(left, fit_);
    return fit_;
  }

  // After following all planes. Those who wait for a slow link seem to have a lesser one in the
  // next wait, so only the wait with the slowest new links is believed at a time.
  Links more_links() const {
    Links links = links_;
    links.resize(meetings().size(), std::vector<Link>(input_.sample.ranks()));
    const Links found = long_links();
    const auto size_ns = [&](size_t place) {
      const auto is_known = [](Link of) { return of != Link::kUnknown; };
      if (std::ranges::any_of(links[place], is_known)) return 0.0;
      // Between two barriers either side may seem slow, but ranks as a rule end a step together.
      return (ends_step(place) ? kLessInOne : 1) *
             median(gather(lasting_ns_[place],
                           filtered(all_but({}, links[place].size()),
                                    [&](size_t of) { return is_known(found[place][of]); })));
    };
    const size_t worst = std::ranges::max(indexes(links.size()), {}, size_ns);
    if (size_ns(worst) > 0) links[worst] = found[worst];
    for (size_t place = 0; place < links.size(); ++place) {
      for (size_t rank = 0; rank < links[place].size(); ++rank) {
        if (votes_[place][rank] > kLeastVotes) links[place][rank] = Link::kSlow;
      }
      // A link serves its whole host, so the ranks that prove it speak for the rest.
      const auto ranks = on_whole_hosts(
          input_.trace, filtered(all_but({}, links[place].size()),
                                 [&](size_t of) { return links[place][of] != Link::kUnknown; }));
      const std::vector<uint32_t>& host_of = input_.trace.hosts().of_rank;
      std::vector<int> lead(input_.trace.hosts().names.size());
      for (const uint32_t rank : ranks)
        lead[host_of[rank]] += links[place][rank] == Link::kSlow ? 1 : -1;
      for (const uint32_t rank : ranks) {
        if (lead[host_of[rank]] >= 0) links[place][rank] = Link::kSlow;
      }
    }
    return links;
  }

 private:
  Links long_links() const {
    const Sample& sample = input_.sample;
    // An error of decoding that lasts looks the same, but makes the rank's total longer too.
    const std::vector<double> totals_ns = sample.over_run(
        mapped(indexes(sample.columns()), std::identity()), all_but({}, sample.ranks()));
    return mapped(indexes(meetings().size()), [&](size_t place) {
      const Meeting& meeting = meetings()[place];
      std::vector<float> ns(totals_ns.begin(), totals_ns.end());
      const auto usual_ns = static_cast<float>(median(meeting.own(ns)));
      for (size_t rank = 0; rank < ns.size(); ++rank)
        ns[rank] = lasting_ns_[place][rank] - std::max(ns[rank] - usual_ns, 0.0F) / kGain;
      const double errors_ns = sum_over(sample.planes(), [&](size_t plane) {
        return sample.weight(plane) * error_ns(sample, plane, meeting);
      });
      const std::vector<float> sound = sound_ones(meeting.own(ns));
      const double least_ns =
          std::max(middle(sound), 0.0) + std::max({kDeviationsApart * spread(sound), errors_ns / 2,
                                                   kLeastSlowTransfer * input_.series.recorded_ns});
      return tell_apart(
          place, filtered(all_but({}, ns.size()), [&](uint32_t of) { return ns[of] > least_ns; }));
    });
  }

  const std::vector<Meeting>& meetings() const { return fit_.model.meetings; }

  // By how much a rank may seem to leave before a true partner has come.
  float doubt_ns() const { return shows_steps_ ? static_cast<float>(error_ns_) : INFINITY; }

  bool ends_step(size_t place) const {
    return place + 1 == meetings().size() || meetings()[place + 1].waits.empty();
  }

  // From one barrier to the next all ranks take equally long, but for those that leave the second
  // later than they left the first. That needs no model. Changes within the error of decoding are
  // let go, or they would add up.
  void note_lateness() {
    const auto usual_ns = static_cast<float>(median(thinned<float>(elapsed_, kFewestRanks)));
    const double least_ns = std::max(kErrorsApart * std::sqrt(std::exchange(elapsed_squares_, 0)),
                                     kLeastSlowTransfer * input_.series.step_ns());
    for (size_t i = 0; i < late_.size(); ++i) {
      const float ns = std::exchange(elapsed_[i], 0.0F) - usual_ns;
      late_[i] = std::min(late_[i] + (std::abs(ns) > least_ns ? ns : 0), waited_[i]);
      if (late_[i] < kErrorsApart * kLeastSlowTransfer * input_.series.step_ns()) late_[i] = 0;
    }
  }

  // Whether a rank is known to have left this barrier late by about so much.
  bool is_late(uint32_t rank, float ns) const {
    return fit_.model.met.back() == WaitModel::kEveryone && ns > 0 && 2 * late_[rank] > ns;
  }

  // Of the ranks whose waits were too long, those have a slow link that no other rank's arrival can
  // have kept all along.
  std::vector<Link> tell_apart(size_t place, const std::vector<uint32_t>& ranks) const {
    const std::vector<float>& over_ns = lasting_ns_[place];
    std::vector<Link> links(over_ns.size());
    if (ranks.empty()) return links;
    std::vector<float> arrivals = arrived_ns_[place];
    std::ranges::sort(meetings()[place].own(arrivals));
    const std::vector<double> work_ns = input_.sample.over_run(
        flattened(mapped(meetings(), &Meeting::work)), all_but({}, links.size()));
    std::vector<float> totals_ns(work_ns.begin(), work_ns.end());
    const std::span<float> leads_ns = meetings()[place].own(totals_ns);
    std::ranges::sort(leads_ns);

    for (const uint32_t rank : ranks) {
      const float ns = over_ns[rank];
      const bool may_wait =
          has_about(meetings()[place].own(arrivals), freed_ns_[place][rank], ns) ||
          has_about(leads_ns, leads_ns[leads_ns.size() / 2], ns);
      links[rank] = may_wait ? Link::kLong : Link::kSlow;
    }
    return links;
  }

  // Returns the shortest wait.
  float meet(uint32_t plane, size_t place) {
    const Sample& sample = input_.sample;
    const Meeting& meeting = meetings()[place];
    sample.add_up(plane, meeting.work, arrivals_);
    sample.add_up(plane, meeting.waits, waited_);
    const bool counts_time = !links_.empty() && sample.whole() && shows_steps_;
    for (size_t i = 0; counts_time && i < elapsed_.size(); ++i)
      elapsed_[i] += arrivals_[i] + waited_[i];
    if (counts_time) elapsed_squares_ += std::pow(error_ns(sample, plane, meeting), 2);
    const float last = largest(clocks_);
    for (size_t i = 0; i < clocks_.size(); ++i) arrivals_[i] += clocks_[i] - last;
    if (largest(waited_) == 0) {
      fit_.model.met.push_back(WaitModel::kNobody);
      clocks_ = arrivals_;
      return 0;
    }
    const float shortest_ns = std::ranges::min(meeting.own(waited_));
    // The clocks still hold some of the earlier errors.
    error_ns_ =
        std::max(error_ns(sample, plane, meeting), sample.whole() ? (1 - kGain) * error_ns_ : 0);
    const uint8_t whom = choose_partners(place, shortest_ns);
    fit_.model.met.push_back(whom);
    if (counts_time && whom == WaitModel::kEveryone) note_lateness();
    const float lent_ns = play(meeting, whom, shortest_ns, transfer_of_);
    const float transfer_ns = transfer_of_(meeting.own(unplayed_), shortest_ns);
    transfers_ns_[place].push_back(transfer_ns);
    set_clocks(plane, place, transfer_ns);
    fit_.misfits_ns[place] +=
        sample.weight(plane) * (links_.empty() ? root_square_ns(unplayed_, shortest_ns, doubt_ns())
                                               : misfit_ns(unplayed_, shortest_ns));
    for (size_t i = 0; i < in_step_.size(); ++i) in_step_[i] += unplayed_[i] - lent_ns;
    return shortest_ns;
  }

  // Ranks that pass a group's wait by are lent its transfer, and their clocks put back by as much,
  // so that all can be treated alike. Returns what the mean rank was lent.
  float play(const Meeting& meeting, size_t whom, float shortest_ns, Transfer transfer_ns) {
    const Partners& partners = fit_.model.partners[whom];
    const bool is_of_all = whom == WaitModel::kEveryone || !meeting.among;
    if (is_of_all) {
      partners.wait(arrivals_, 0, ends_);
    } else {
      ends_ = arrivals_;
      partners.wait(meeting.own(arrivals_), 0, meeting.own(ends_));
    }
    for (size_t i = 0; i < ends_.size(); ++i) unplayed_[i] = waited_[i] - ends_[i] + arrivals_[i];
    if (is_of_all) return 0;
    const std::span<const float> own = meeting.own(unplayed_);
    const float ns = transfer_ns(own, shortest_ns);
    const size_t first = own.data() - unplayed_.data();
    for (const auto outside : {indexes(first), indexes(first + own.size(), ends_.size())}) {
      for (const size_t i : outside) {
        unplayed_[i] += ns;
        ends_[i] -= ns;
      }
    }
    return ns * (ends_.size() - own.size()) / ends_.size();
  }

  // Those that have fitted best so far, unless others plainly do now, as a barrier does that comes
  // in every twentieth step.
  uint8_t choose_partners(size_t place, float shortest_ns) {
    std::vector<double>& totals_ns = totals_ns_[place];
    // Waits may be a mere transfer, but a step's last one is for somebody.
    const bool is_last = ends_step(place);
    const std::vector<double> now_ns = mapped(indexes(totals_ns.size()), [&](size_t whom) {
      const Meeting& meeting = meetings()[place];
      if ((whom == WaitModel::kNobody && is_last) ||
          !fit_.model.partners[whom].suits(meeting.own(ends_).size()))
        return double{INFINITY};
      play(meeting, whom, shortest_ns, mean_transfer_ns);
      // Without partners, the errors of the work would not count.
      return root_square_ns(unplayed_, shortest_ns, doubt_ns()) +
             (whom == WaitModel::kNobody ? error_ns_ / 2 : 0);
    });
    for (size_t whom = 0; whom < now_ns.size(); ++whom)
      totals_ns[whom] += now_ns[whom] * (fit_.model.partners[whom].everyone ? kLessInAll : 1);
    const auto usual =
        static_cast<uint8_t>(std::ranges::min_element(totals_ns) - totals_ns.begin());
    uint8_t chosen = usual;
    for (size_t whom = 0; whom < now_ns.size(); ++whom) {
      if (whom != WaitModel::kNobody && now_ns[whom] < kLessInOne * now_ns[chosen]) chosen = whom;
    }
    return chosen;
  }

  // By rank: what would be unplayed if the pending transfers had not been slow.
  std::vector<float> unplayed_if_on_time(const Meeting& meeting) {
    auto played = std::tuple(arrivals_, ends_, unplayed_);
    for (size_t i = 0; i < pending_.ranks.size(); ++i)
      arrivals_[pending_.ranks[i]] -= pending_.ns[i];
    play(meeting, fit_.model.met.back(), std::ranges::min(meeting.own(waited_)), transfer_of_);
    std::vector<float> ns = unplayed_;
    std::tie(arrivals_, ends_, unplayed_) = std::move(played);
    return ns;
  }

  // A rank that stays far beyond its partners' arrival has a slow transfer, and comes late to the
  // next wait. That lateness is no evidence of another one, or a single error would last for ever.
  void set_clocks(uint32_t plane, size_t place, float common_ns) {
    std::vector<float> own_ns = unplayed_;
    if (!pending_.ranks.empty()) {
      const std::vector<float> ns = unplayed_if_on_time(meetings()[place]);
      for (const uint32_t rank : pending_.ranks) {
        if (!is_late(rank, own_ns[rank] - common_ns))
          own_ns[rank] = std::min(own_ns[rank], std::max(ns[rank], common_ns));
      }
      settle_pending(own_ns);
    }
    // Ranks that ended the part of the run before this one early wait that off here.
    if (plane == 0 && place == 0 && input_.series.steps.first > 0)
      std::ranges::fill(own_ns, common_ns);
    const auto weight = static_cast<float>(input_.sample.weight(plane));
    for (size_t rank = 0; rank < clocks_.size(); ++rank) {
      own_ns[rank] -= common_ns;
      lasting_ns_[place][rank] += weight * own_ns[rank];
      arrived_ns_[place][rank] += weight * arrivals_[rank];
      freed_ns_[place][rank] += weight * ends_[rank];
      clocks_[rank] =
          ends_[rank] +
          (links_.empty() && shows_steps_ && own_ns[rank] > kErrorsOfTransfer * error_ns_ ? 1
                                                                                          : kGain) *
              own_ns[rank];
    }
    if (links_.empty()) return;
    pending_ = slow_transfers(plane, place, own_ns);
    for (size_t i = 0; const uint32_t rank : pending_.ranks) {
      clocks_[rank] = ends_[rank] + pending_.ns[i];
      unplayed_[rank] -= pending_.ns[i++];
    }
  }

  // Keeps those whose ranks did not wait now as if they had come on time.
  void settle_pending(std::span<const float> own_ns) {
    SlowTransfers kept = {pending_.plane, pending_.column};
    for (size_t i = 0; i < pending_.ranks.size(); ++i) {
      const uint32_t rank = pending_.ranks[i];
      if (2 * (unplayed_[rank] - own_ns[rank]) > pending_.ns[i]) continue;
      kept.ranks.push_back(rank);
      kept.ns.push_back(pending_.ns[i]);
    }
    if (!kept.ranks.empty()) fit_.transfers.push_back(std::move(kept));
  }

  // A rank that left just as some other came may have a partner that the model lacks.
  SlowTransfers slow_transfers(uint32_t plane, size_t place, std::span<const float> over_ns) {
    const std::vector<float> few = sound_ones(over_ns);
    const double far_ns = std::max(middle(few), 0.0) +
                          std::max({kDeviationsApart * spread(few), kErrorsApart * error_ns_,
                                    kLeastSlowTransfer * input_.series.step_ns()});
    // A widened window hides stalls but not the waiting for them, so there only what lasts counts.
    const bool shows_steps =
        !input_.series.in_ticks() &&
        !has_widened_windows(input_.trace,
                             input_.series.moments[input_.sample.moment_of(plane)].steps);
    const auto stays_on = [&](uint32_t rank) {
      return links_[place][rank] == Link::kUnknown ? shows_steps && over_ns[rank] > far_ns
                                                   : over_ns[rank] > 0;
    };
    SlowTransfers slow = {plane, std::ranges::max(meetings()[place].waits, {}, [&](size_t of) {
                            return input_.series.regions[of].max_ns;
                          })};
    slow.ranks = filtered(boost::irange<uint32_t>(over_ns.size()), stays_on);
    if (slow.ranks.empty()) return slow;
    std::vector<float> arrivals = arrivals_;
    std::ranges::sort(arrivals);

    // The played clocks are off wherever the model is, but how much more work a rank has is not.
    std::vector<float> leads_ns(arrivals.size());
    input_.sample.add_up(plane, flattened(mapped(meetings(), &Meeting::work)), leads_ns);
    std::ranges::sort(leads_ns);
    const float usual_ns = leads_ns[leads_ns.size() / 2];
    std::erase_if(slow.ranks, [&](uint32_t rank) {
      const float ns = over_ns[rank];
      const bool may_wait =
          !is_late(rank, ns) &&
          (has_any(arrivals, ends_[rank] + ns / 2, ends_[rank] + ns + static_cast<float>(far_ns)) ||
           has_about(leads_ns, usual_ns, ns));
      votes_[place][rank] += may_wait ? -kVoteAgainst : 1;
      return may_wait && links_[place][rank] != Link::kSlow;
    });
    slow.ns = mapped(slow.ranks, [&](uint32_t rank) { return over_ns[rank]; });
    return slow;
  }

  const Input& input_;
  Transfer transfer_of_;
  Fit fit_;
  Links links_;
  std::vector<std::vector<double>> totals_ns_;  // By meeting and partners: the misfit so far.
  std::vector<std::vector<float>> lasting_ns_;  // By meeting and rank: the unplayed waiting so far.
  std::vector<std::vector<float>> votes_;       // Likewise: for a slow link, less those against.
  std::vector<std::vector<float>> arrived_ns_;  // Likewise: the sum of its arrivals so far.
  std::vector<std::vector<float>> freed_ns_;    // And that of its last partner's.
  std::vector<std::vector<float>> transfers_ns_;  // By meeting: the common one of each step.
  SlowTransfers pending_;  // Those of the last wait, which the next has yet to bear out.
  double error_ns_ = 0;
  double elapsed_squares_ = 0;  // Of the errors since the last barrier.
  bool shows_steps_ =
      !input_.series.in_ticks() && !has_widened_windows(input_.trace, input_.series.steps);
  // By rank.
  std::vector<float> clocks_;
  std::vector<float> arrivals_;
  std::vector<float> waited_;
  std::vector<float> ends_;
  std::vector<float> unplayed_;
  std::vector<float> in_step_;
  std::vector<float> elapsed_;  // Since the last barrier.
  std::vector<float> late_;     // By how much it left that after the others.
};

}  // namespace

Fit try_partners(const Input& input, WaitModel model, std::span<const uint32_t> planes) {
  return Follower(input, std::move(model), {}, mean_transfer_ns).follow(planes);
}

Fit try_barriers(const Input& input, WaitModel model) {
  const Sample& sample = input.sample;
  const std::vector<Left> left = query::parallel_map(sample.planes(), [&](size_t plane) {
    std::vector<float> unplayed(sample.ranks());
    std::vector<float> work(sample.ranks());
    sample.add_up(plane, model.meetings.back().waits, unplayed);
    const float shortest_ns = std::ranges::min(unplayed);
    for (const Meeting& meeting : model.meetings) {
      sample.add_up(plane, meeting.work, work);
      const float last = largest(work);
      for (size_t i = 0; i < work.size(); ++i) unplayed[i] -= last - work[i];
    }
    return Left(sample.weight(plane), unplayed, shortest_ns);
  });
  Fit fit = {std::move(model)};
  add_up(left, fit);
  fit.misfit_ns = fit.pooled_ns;
  return fit;
}

Fit follow_waits(const Input& input, WaitModel model) {
  const std::vector<uint32_t> planes = all_but({}, input.sample.planes());
  Links links;
  for (size_t round = 0;; ++round) {
    Follower follower(input, std::move(model), links);
    Fit fit = follower.follow(planes);
    if (round == kMostRounds) return fit;
    Links more = follower.more_links();
    if (more == links) return fit;
    links = std::move(more);
    model = std::move(fit.model);
  }
}

}  // namespace laggard::analysis
