// Plays a sample's steps through its phases and its coupling, so that a cause can be taken away and
// the time saved be read off. Its methods use all workers; the const ones may run on several
// threads at once.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/waits/bounds.h"
#include "analysis/waits/waits.h"

namespace laggard::analysis {

// One column, or with none, all that set the pace.
using Where = std::optional<size_t>;

// A yardstick is what the quicker of some peers took. Unlike the median, it is not that of the slow
// ranks even if those are the majority.
inline constexpr double kYardstickQuantile = 0.2;

// Time that was taken out of some ranks in some planes.
struct Removal {
  std::vector<uint32_t> ranks = {};
  std::vector<uint32_t> planes = {};
  std::vector<size_t> columns = {};  // If none are given, all that set the pace.
  std::vector<double> weights = {};  // For each of `planes`, the steps that it stands for here.
  std::vector<float> ns = {};        // By place in `planes`, in `columns` and in `ranks`.
  // If given, `ns` has one line for all of the columns, and each lost so many times that.
  std::vector<float> shares = {};

  float share(size_t column_place) const { return shares.empty() ? 1 : shares[column_place]; }
  size_t offset(size_t place, size_t column_place) const {
    return (shares.empty() ? place * columns.size() + column_place : place) * ranks.size();
  }
};

// A finding before it is priced.
struct Cause {
  Finding finding = {};
  std::vector<Removal> removals = {};
  const Peers* peers = nullptr;  // Those among which it was found.
  size_t sharers = 0;            // How many ranks could share the extra work. Zero if it is none.
  bool must_be_shared = false;   // That work cannot vanish.

  double excess_ns = 0;    // Of one of its ranks, over the whole run.
  bool sure = true;        // Far beyond any noise.
  bool plain = false;      // So clear that it is told however little it cost.
  bool passes_on = false;  // Its delays put the other ranks out of step.
  // Time that they lost inside a wait while all others waited too, and how much of it looked like
  // taking turns.
  double held_ns = 0;
  double held_as_turns_ns = 0;
  // What the mean rank waited for ranks that were stopped at work, and was so stopped itself.
  double held_as_imbalance_ns = 0;
  double held_as_work_ns = 0;
  double unplayed_ns = 0;  // What fixing it saves besides what its removals do.
  double stalled_ns = 0;   // The sum of stalls that span several ticks.

  // By plane: the waiting that it explains, of what the phases do not.
  std::map<uint32_t, double> unpaced_ns = {};
  // Planes that say nothing of the program, each with a usual one that stands in for it.
  std::map<uint32_t, uint32_t> stand_ins = {};
  double turns_ns = 0;    // What it shows to be turns, of what looks like imbalance.
  bool is_quick = false;  // Load that moves on within the steps that a stall may take.

  Finding::Kind kind() const { return finding.kind; }
  // What was taken over the whole run: from each rank, and in each column from whoever gave most.
  std::vector<double> by_rank(size_t ranks) const { return add_up(ranks, true); }
  std::vector<double> by_column(size_t columns) const { return add_up(columns, false); }
  std::vector<double> add_up(size_t count, bool by_rank) const;
};

class Replay {
 public:
  // They must outlive it.
  Replay(const Input& input, const Waits& waits);
  // It must not be changed while the copy lives.
  Replay(const Replay& original);
  Replay& operator=(const Replay&) = delete;

  const query::Trace& trace;
  const Series& series;
  const Sample& recorded;
  const Sample& sample = values_;  // What is left of that. A wait may have only its slow transfers.
  const std::vector<Peers>& groups;
  const Phases& phases;
  const std::vector<Trade>& trades;

  size_t planes() const { return sample.planes(); }
  size_t rank_count() const {
    return sum(mapped(groups, [](const Peers& of) { return of.ranks.size(); }));
  }
  size_t phase_count() const { return phases.columns.size(); }
  std::vector<uint32_t> all_planes() const { return all_but({}, planes()); }
  // Those in which any rank spent time there.
  std::vector<uint32_t> planes_with(Where where) const;
  const Moment& moment(size_t plane) const { return series.moments[sample.moment_of(plane)]; }
  // The exact figures of one step there.
  Load load(size_t plane, Where where) const {
    const Load all = series.load_of(sample.moment_of(plane), where);
    return {all.max_ns / moment(plane).steps.count, all.mean_ns / moment(plane).steps.count};
  }
  // For each plane.
  std::span<const uint64_t> steps() const { return steps_; }
  std::span<const double> weights() const { return weights_; }
  // Their sum: the saved steps that are not set aside.
  double counted_steps() const { return sum(weights_); }
  using Figure = std::function<double(size_t plane)>;
  std::vector<double> by_plane(const Figure& figure) const;
  // The sum over the run of a figure for one step.
  double over_run(const Figure& figure) const { return dot(by_plane(figure), weights_); }

  // These leave out what has been taken away.
  std::span<const float> sums(size_t plane, size_t phase) const { return own_sums(plane, phase); }
  std::span<const float> all_sums(size_t plane) const {
    return {sums(plane, 0).data(), phase_count() * sample.ranks()};
  }
  std::vector<float> read(size_t plane, Where where, std::span<const uint32_t> ranks) const;
  // From one barrier to the next.
  double paced_ns(size_t plane) const { return paced_ns(model(), plane, all_sums(plane)); }
  double yardstick_ns(size_t plane, Where where, const Peers& peers) const;

  // Changes a copy of a phase's sums in one plane.
  using Change = std::function<void(size_t plane, size_t phase, std::span<float> sums)>;
  // How long the run would take, but for its communication, if each plane stood for so many steps.
  double play_ns(const WaitModel& model, std::span<const double> weights,
                 const Change& change = {}) const;
  double play_ns(const Change& change = {}) const;
  double even_ns(std::span<const double> weights) const;  // If each group's ranks were even.
  double uneven_ns() const { return std::max(play_ns() - even_ns(weights_), 0.0); }

  // Whether some ranks are slow in a wait. That is no work, so it cannot be dealt out.
  bool waits_set_pace() const;
  // A phase's sums without such waits, and a change that leaves those as they are.
  std::vector<float> work_of(size_t plane, size_t phase) const;
  Change of_work(Change change) const;

  // As if so many times the cause were added. The cause must outlive it.
  Change shifted(const Cause& cause, float times) const;

  // The likeliest of the models that the trace does not rule out.
  const WaitModel& model() const { return bounds_.models[0]; }
  // The run's time under each of them.
  using Times = std::vector<double>;
  // Where barriers keep the steps apart, only those that are `touched` count, if that is given.
  Times play(const Change& change = {}, std::span<const double> touched = {}) const;
  // Its range holds what each of them makes of it, and allows for slow transfers that may hide it.
  Saving saving(const Times& before, const Times& after) const;
  // Of making all ranks even, which also saves the imbalance that no plane shows.
  Saving saving_of_all() const;
  // Whether widened windows show single steps only roughly.
  bool is_summed() const { return is_summed_; }
  // Whether the mean rank, or any one, spent a notable time outside the regions.
  bool has_untimed_code() const { return has_untimed_code_; }
  // See Bounds.
  double waited_ns() const { return bounds_.waited_ns; }

  double unplayed_ns() const { return bounds_.unplayed_ns; }
  double hidden_ns() const { return bounds_.hidden_ns; }
  double doubt() const { return bounds_.doubt; }
  bool reproduces_waits() const { return bounds_.reproduces_waits; }
  bool follows_work() const { return bounds_.follows_work; }
  bool has_barriers() const { return bounds_.has_barriers; }
  double horizon() const { return bounds_.horizon; }
  // Whether the ranks need never all meet.
  bool may_end_apart() const {
    return !has_barriers() && (!model().met.empty() || model().pull == 0);
  }

  // What the phases did not explain of a step, before any work was taken away.
  double unpaced_ns(size_t plane) const { return unpaced_ns_[plane]; }

  // Notes what it would take to scale the values of the removal's ranks in its planes.
  using Scale = std::function<void(size_t plane, size_t column, std::span<float> values)>;
  void measure(Removal& removal, const Scale& scale) const;
  // Takes a candidate's removals away. The waiting that it explains and the planes that it sets
  // aside stay so even if it is put back.
  void take(const Cause& cause);
  void take_away(Removal& removal, const Scale& scale);
  // Measures and takes at once, with a scale that is made for each column in turn. If it notes only
  // what was lost `by_phase`, putting it back restores the sums but not the values.
  void take_away(Removal& removal, bool by_phase, const std::function<Scale(size_t)>& scale_of);

  // Averages each tick with those within `reach` of it.
  void blur_ticks(size_t reach);
  size_t blurred_reach() const { return reach_; }
  // The recorded values, averaged in the same way. Claims are measured on these.
  const Sample& seen() const { return blurred_ ? *blurred_ : recorded; }

  // Changing only the sums is quicker, and enough for playing. It must be undone in the same way.
  enum class Depth : bool { kSums, kValues };
  void put_back(const Cause& cause, Depth depth = Depth::kValues) { shift(cause, 1, depth); }
  void take_again(const Cause& cause, Depth depth = Depth::kValues) { shift(cause, -1, depth); }

  // Changes the sums for good.
  void apply(const Change& change);

  // These planes, with their period if they keep to one.
  When pattern_of(std::vector<uint32_t> planes) const;
  // Fills in the planes and weights. Returns one for each moment that they stand for, else zero.
  std::vector<double> weigh(const When& when, Removal& removal) const;
  // The same, and the finding's steps from them.
  void date(const When& when, Removal& removal, Finding& finding) const;
  void date(const When& when, Finding& finding, Removal of_nobody = {}) const {
    date(when, of_nobody, finding);
  }

 private:
  double paced_ns(const WaitModel& model, size_t plane, std::span<const float> work) const {
    return within_tick(plane, model.play_alone(plane, work, sample.ranks()));
  }
  double within_tick(size_t plane, double ns) const;

  Change evened() const;
  void add_up(size_t plane);
  std::span<float> own_sums(size_t plane, size_t phase) const;
  void shift(const Cause& cause, float sign, Depth depth);

  Sample values_;
  bool is_summed_ = has_widened_windows(trace, series.steps);
  bool has_untimed_code_ = false;
  std::vector<uint64_t> steps_;
  std::vector<double> weights_;
  std::unique_ptr<float[]> sums_;
  std::vector<double> unpaced_ns_;
  Bounds bounds_;
  mutable std::atomic<double> played_ns_ = -1;  // As it stands. Negative once that has changed.
  double blurred_ns_ = 0;                       // The imbalance that blurring hid.
  size_t reach_ = 0;
  std::shared_ptr<const Sample> blurred_;
};

}  // namespace laggard::analysis
