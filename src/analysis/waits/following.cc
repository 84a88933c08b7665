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

// The same by squares, in which the few partners of one slow rank count among many ranks.
double root_square_ns(std::span<const float> unplayed_ns, float shortest_ns) {
  const float transfer_ns = common_ns(unplayed_ns, shortest_ns);
  const auto square = [&](size_t i) {
    return (unplayed_ns[i] - transfer_ns) * (unplayed_ns[i] - transfer_ns);
  };
  return std::sqrt(sum_over(unplayed_ns.size(), square) / unplayed_ns.size());
}

// How far decoding can have moved a rank's time from one meeting to the next.
double error_ns(const Sample& sample, size_t plane, const Meeting& meeting) {
  const auto square = [&](size_t of) { return std::pow(sample.error_ns(plane, of), 2); };
  return std::sqrt(sum_of(meeting.work, square) + sum_of(meeting.waits, square));
}

bool has_any(std::span<const float> sorted, float least, float most) {
  const auto found = std::ranges::lower_bound(sorted, least);
  return found != sorted.end() && *found < most;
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

class Follower {
 public:
  // Slow transfers are told apart only with `links`.
  Follower(const Input& input, WaitModel model, Links links = {})
      : input_(input),
        fit_{std::move(model)},
        links_(std::move(links)),
        totals_ns_(meetings().size(), std::vector<double>(fit_.model.partners.size())),
        lasting_ns_(meetings().size(), std::vector<float>(input.sample.ranks())),
        votes_(lasting_ns_) {
    fit_.model.met.clear();
    for (std::vector<float>* line : {&clocks_, &arrivals_, &waited_, &ends_, &unplayed_, &in_step_})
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
    fit_.misfit_ns /= sum_of(left, &Left::steps);
    add_up(left, fit_);
    return fit_;
  }

  // After following all planes without links.
  Links long_links() const {
    const Sample& sample = input_.sample;
    // An error of decoding that lasts looks the same, but makes the rank's total longer too.
    const std::vector<double> totals_ns = sample.over_run(
        mapped(indexes(sample.columns()), std::identity()), all_but({}, sample.ranks()));
    const double usual_ns = median(totals_ns);
    return mapped(indexes(meetings().size()), [&](size_t meeting) {
      const std::vector<double> ns = mapped(indexes(sample.ranks()), [&](size_t rank) {
        return lasting_ns_[meeting][rank] - std::max(totals_ns[rank] - usual_ns, 0.0) / kGain;
      });
      const double errors_ns = sum_over(sample.planes(), [&](size_t plane) {
        return sample.weight(plane) * error_ns(sample, plane, meetings()[meeting]);
      });
      const double least_ns =
          middle(ns) + std::max({kDeviationsApart * spread(ns), errors_ns / 2,
                                 kLeastSlowTransfer * input_.series.recorded_ns});
      return mapped(ns, [&](double of) { return of > least_ns ? Link::kLong : Link::kUnknown; });
    });
  }

  // After following all planes with those.
  Links slow_links() const {
    Links links = links_;
    for (size_t meeting = 0; meeting < links.size(); ++meeting) {
      for (size_t rank = 0; rank < links[meeting].size(); ++rank) {
        if (votes_[meeting][rank] > kLeastVotes) links[meeting][rank] = Link::kSlow;
      }
    }
    return links;
  }

 private:
  const std::vector<Meeting>& meetings() const { return fit_.model.meetings; }

  // Returns the shortest wait.
  float meet(uint32_t plane, size_t place) {
    const Sample& sample = input_.sample;
    const Meeting& meeting = meetings()[place];
    sample.add_up(plane, meeting.work, arrivals_);
    sample.add_up(plane, meeting.waits, waited_);
    const float last = largest(clocks_);
    for (size_t i = 0; i < clocks_.size(); ++i) arrivals_[i] += clocks_[i] - last;
    if (largest(waited_) == 0) {
      fit_.model.met.push_back(WaitModel::kNobody);
      clocks_ = arrivals_;
      return 0;
    }
    const float shortest_ns = std::ranges::min(waited_);
    // The clocks still hold some of the earlier errors.
    error_ns_ =
        std::max(error_ns(sample, plane, meeting), sample.whole() ? (1 - kGain) * error_ns_ : 0);
    const uint8_t whom = choose_partners(place, shortest_ns);
    fit_.model.met.push_back(whom);
    play(whom);
    set_clocks(plane, place, common_ns(unplayed_, shortest_ns));
    fit_.misfit_ns +=
        sample.weight(plane) * (links_.empty() ? root_square_ns(unplayed_, shortest_ns)
                                               : misfit_ns(unplayed_, shortest_ns));
    std::ranges::transform(in_step_, unplayed_, in_step_.begin(), std::plus{});
    return shortest_ns;
  }

  void play(size_t whom) {
    fit_.model.partners[whom].wait(arrivals_, 0, ends_);
    for (size_t i = 0; i < ends_.size(); ++i) unplayed_[i] = waited_[i] - ends_[i] + arrivals_[i];
  }

  // Those that have fitted best so far, unless others plainly do now, as a barrier does that comes
  // in every twentieth step.
  uint8_t choose_partners(size_t place, float shortest_ns) {
    std::vector<double>& totals_ns = totals_ns_[place];
    // Waits may be a mere transfer, but a step's last one is for somebody.
    const bool is_last = place + 1 == meetings().size() || meetings()[place + 1].waits.empty();
    const std::vector<double> now_ns = mapped(indexes(totals_ns.size()), [&](size_t whom) {
      if (whom == WaitModel::kNobody && is_last) return double{INFINITY};
      play(whom);
      // Without partners, the errors of the work would not count.
      return root_square_ns(unplayed_, shortest_ns) +
             (whom == WaitModel::kNobody ? error_ns_ / 2 : 0);
    });
    for (size_t whom = 0; whom < now_ns.size(); ++whom)
      totals_ns[whom] += now_ns[whom] * (whom == WaitModel::kEveryone ? kLessInAll : 1);
    const auto usual =
        static_cast<uint8_t>(std::ranges::min_element(totals_ns) - totals_ns.begin());
    uint8_t chosen = usual;
    for (size_t whom = 0; whom < now_ns.size(); ++whom) {
      if (whom != WaitModel::kNobody && now_ns[whom] < kLessInOne * now_ns[chosen]) chosen = whom;
    }
    return chosen;
  }

  // By rank: what would be unplayed if the pending transfers had not been slow.
  std::vector<float> unplayed_if_on_time(const Partners& partners) const {
    std::vector<float> arrivals = arrivals_;
    for (size_t i = 0; i < pending_.ranks.size(); ++i)
      arrivals[pending_.ranks[i]] -= pending_.ns[i];
    std::vector<float> ns(arrivals.size());
    partners.wait(arrivals, 0, ns);
    for (size_t i = 0; i < ns.size(); ++i) ns[i] = waited_[i] - ns[i] + arrivals[i];
    return ns;
  }

  // A rank that stays far beyond its partners' arrival has a slow transfer, and comes late to the
  // next wait. That lateness is no evidence of another one, or a single error would last for ever.
  void set_clocks(uint32_t plane, size_t place, float common_ns) {
    std::vector<float> own_ns = unplayed_;
    if (!pending_.ranks.empty()) {
      const std::vector<float> ns = unplayed_if_on_time(fit_.model.partners[fit_.model.met.back()]);
      for (const uint32_t rank : pending_.ranks)
        own_ns[rank] = std::min(own_ns[rank], std::max(ns[rank], common_ns));
      settle_pending(own_ns);
    }
    const auto weight = static_cast<float>(input_.sample.weight(plane));
    for (size_t rank = 0; rank < clocks_.size(); ++rank) {
      own_ns[rank] -= common_ns;
      lasting_ns_[place][rank] += weight * own_ns[rank];
      clocks_[rank] = ends_[rank] + kGain * own_ns[rank];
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

  // A rank that left just as some other came may have a partner that the model lacks. It counts
  // only if its whole host stayed on, since links belong to hosts and partners do not.
  SlowTransfers slow_transfers(uint32_t plane, size_t place, std::span<const float> over_ns) {
    const std::vector<float> few = thinned(over_ns, kFewestRanks);
    const double far_ns = std::max(middle(few), 0.0) +
                          std::max({kDeviationsApart * spread(few), kErrorsApart * error_ns_,
                                    kLeastSlowTransfer * input_.series.step_ns()});
    // A widened window hides stalls but not the waiting for them, so there only what lasts counts.
    const bool shows_steps = !has_widened_windows(
        input_.trace, input_.series.moments[input_.sample.moment_of(plane)].steps);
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
    const std::vector<uint32_t>& hosts = input_.trace.hosts().of_rank;
    std::vector<size_t> staying(input_.trace.hosts().names.size());
    std::vector<size_t> all = staying;
    for (uint32_t rank = 0; rank < hosts.size(); ++rank) {
      ++all[hosts[rank]];
      staying[hosts[rank]] += stays_on(rank) ? 1 : 0;
    }
    // The played clocks are off wherever the model is, but how much more work a rank has is not.
    std::vector<float> leads_ns(arrivals.size());
    input_.sample.add_up(plane, flattened(mapped(meetings(), &Meeting::work)), leads_ns);
    std::ranges::sort(leads_ns);
    const float usual_ns = leads_ns[leads_ns.size() / 2];
    std::erase_if(slow.ranks, [&](uint32_t rank) {
      const bool with_its_host =
          !hosts.empty() && staying[hosts[rank]] >= std::max(all[hosts[rank]], kLeastStructure);
      const float ns = over_ns[rank];
      const bool may_wait =
          !with_its_host &&
          (has_any(arrivals, ends_[rank] + ns / 2, ends_[rank] + ns + static_cast<float>(far_ns)) ||
           has_any(leads_ns, usual_ns + ns * 3 / 4, usual_ns + ns * 3 / 2));
      votes_[place][rank] += may_wait ? -kVoteAgainst : 1;
      return may_wait && links_[place][rank] != Link::kSlow;
    });
    slow.ns = mapped(slow.ranks, [&](uint32_t rank) { return over_ns[rank]; });
    return slow;
  }

  const Input& input_;
  Fit fit_;
  Links links_;
  std::vector<std::vector<double>> totals_ns_;  // By meeting and partners: the misfit so far.
  std::vector<std::vector<float>> lasting_ns_;  // By meeting and rank: the unplayed waiting so far.
  std::vector<std::vector<float>> votes_;       // Likewise: for a slow link, less those against.
  SlowTransfers pending_;  // Those of the last wait, which the next has yet to bear out.
  double error_ns_ = 0;
  // By rank.
  std::vector<float> clocks_;
  std::vector<float> arrivals_;
  std::vector<float> waited_;
  std::vector<float> ends_;
  std::vector<float> unplayed_;
  std::vector<float> in_step_;
};

}  // namespace

Fit try_partners(const Input& input, WaitModel model, std::span<const uint32_t> planes) {
  return Follower(input, std::move(model)).follow(planes);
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
  Follower first(input, model);
  first.follow(planes);
  const Links long_links = first.long_links();
  Follower second(input, model, long_links);
  Fit fit = second.follow(planes);
  const Links slow_links = second.slow_links();
  return slow_links == long_links ? fit
                                  : Follower(input, std::move(model), slow_links).follow(planes);
}

}  // namespace laggard::analysis
