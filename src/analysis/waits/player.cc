#include "analysis/waits/player.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "analysis/patterns/statistics.h"
#include "analysis/sample/peers.h"
#include "model/vectorised.h"

namespace laggard::analysis {
namespace {

// While partners are sought, a clock is moved in full by so many times the error of decoding. A
// slow transfer would otherwise count against the true partners again in each later wait.
constexpr double kErrorsOfTransfer = 2;
// Leaving before a partner has come counts so many times more than staying on, since no transfer
// explains it.
constexpr float kCostOfLeavingEarly = 2;

// Of the unplayed waiting less a pivot, which keeps the squares small.
struct Powers {
  double sum = 0;
  double squares = 0;
  double early_squares = 0;  // Of how far it lies below `-doubt_ns`.
};

// The lanes are fixed, so that every instruction set gives the same bits.
constexpr size_t kLanes = 16;
using Floats = float __attribute__((vector_size(kLanes * sizeof(float))));
using Integers = int32_t __attribute__((vector_size(kLanes * sizeof(int32_t))));

LAGGARD_VECTORISED Powers powers_of(std::span<const float> ns, float pivot_ns, float doubt_ns) {
  Floats sums = {}, squares = {}, early_squares = {};
  size_t i = 0;
  for (Floats some; i + kLanes <= ns.size(); i += kLanes) {
    std::memcpy(&some, &ns[i], sizeof some);
    const Floats off = some - pivot_ns;
    const auto late = reinterpret_cast<Integers>(some + doubt_ns);
    const auto early = reinterpret_cast<Floats>(late & (late >> 31));
    sums += off;
    squares += off * off;
    early_squares += early * early;
  }
  Powers all;
  for (; i < ns.size(); ++i) {
    const double off = ns[i] - pivot_ns;
    const double early = std::min(ns[i] + doubt_ns, 0.0F);
    all = {all.sum + off, all.squares + off * off, all.early_squares + early * early};
  }
  for (size_t lane = 0; lane < kLanes; ++lane)
    all = {all.sum + sums[lane], all.squares + squares[lane],
           all.early_squares + early_squares[lane]};
  return all;
}

LAGGARD_VECTORISED void add_clocks(std::span<const float> work, const float* clocks, float last,
                                   float* __restrict arrivals) {
  for (size_t i = 0; i < work.size(); ++i) arrivals[i] = work[i] + (clocks[i] - last);
}

LAGGARD_VECTORISED void take_played(std::span<const float> waits, const float* ends,
                                    const float* arrivals, float* __restrict unplayed) {
  for (size_t i = 0; i < waits.size(); ++i) unplayed[i] = waits[i] - ends[i] + arrivals[i];
}

// A mask takes the place of a branch, which the compiler would not turn into vectors.
LAGGARD_VECTORISED void move_clocks(std::span<const float> stayed, const float* ends,
                                    float common_ns, float far_ns, float* __restrict clocks) {
  for (size_t i = 0; i < stayed.size(); ++i) {
    const float ns = stayed[i] - common_ns;
    const int32_t is_far = -static_cast<int32_t>(ns > far_ns);
    const int32_t bits = (std::bit_cast<int32_t>(ns) & is_far) |
                         (std::bit_cast<int32_t>(Player::kGain * ns) & ~is_far);
    clocks[i] = ends[i] + std::bit_cast<float>(bits);
  }
}

float mean_transfer_ns(std::span<const float> unplayed_ns, float shortest_ns) {
  return static_cast<float>(std::clamp<double>(mean(unplayed_ns), 0, shortest_ns));
}

}  // namespace

void MeetingTimes::add_up(const Sample& sample, size_t plane, const Meeting& meeting) {
  work.resize(sample.ranks());
  waits.resize(sample.ranks());
  sample.add_up(plane, meeting.work, work);
  sample.add_up(plane, meeting.waits, waits);
  shortest_ns = smallest(meeting.own(waits));
  has_waits = largest(waits) != 0;
}

double error_ns(const Sample& sample, size_t plane, const Meeting& meeting) {
  const auto square = [&](size_t of) { return std::pow(sample.error_ns(plane, of), 2); };
  return std::sqrt(sum_of(meeting.work, square) + sum_of(meeting.waits, square));
}

bool has_single_steps(const Input& input) {
  return !input.series.in_ticks() && !has_widened_windows(input.trace, input.series.steps);
}

Player::Player(const Input& input, bool shows_steps, WaitModel& model, Lines& lines)
    : input_(input),
      model_(model),
      lines_(lines),
      totals_ns_(model.meetings.size(), std::vector<double>(model.partners.size())),
      shows_steps_(shows_steps) {
  model.met.clear();
  lines.clocks.assign(input.sample.ranks(), 0);
  for (std::vector<float>* line : {&lines.arrivals, &lines.ends, &lines.unplayed})
    line->resize(input.sample.ranks());
}

bool Player::ends_step(size_t place) const {
  return place + 1 == model_.meetings.size() || model_.meetings[place + 1].waits.empty();
}

void Player::begin_plane() {
  if (!input_.sample.whole()) std::ranges::fill(lines_.clocks, 0.0F);
}

bool Player::arrive(uint32_t plane, size_t place, const MeetingTimes& times) {
  add_clocks(times.work, lines_.clocks.data(), largest(lines_.clocks), lines_.arrivals.data());
  if (!times.has_waits) {
    model_.met.push_back(WaitModel::kNobody);
    lines_.clocks = lines_.arrivals;
    return false;
  }
  // The clocks still hold some of the earlier errors.
  error_ns_ = std::max(analysis::error_ns(input_.sample, plane, model_.meetings[place]),
                       input_.sample.whole() ? (1 - kGain) * error_ns_ : 0);
  const std::vector<uint8_t>& recorded = model_.meetings[place].recorded;
  model_.met.push_back(recorded.empty() ? choose_partners(place, times)
                                        : confirm_partners(place, recorded[plane], times));
  return true;
}

Player::Misfit Player::play(size_t place, size_t whom, const MeetingTimes& times,
                            Transfer transfer_of) {
  auto& [clocks, arrivals, ends, unplayed] = lines_;
  const Meeting& meeting = model_.meetings[place];
  const bool is_of_all = whom == WaitModel::kEveryone || !meeting.among;
  if (is_of_all) {
    model_.partners[whom].wait(arrivals, 0, ends);
  } else {
    ends = arrivals;
    model_.partners[whom].wait(meeting.own(arrivals), 0, meeting.own(ends));
  }
  take_played(times.waits, ends.data(), arrivals.data(), unplayed.data());
  if (is_of_all) return measure(times);
  const std::span<const float> own = meeting.own(unplayed);
  const float ns =
      (transfer_of != nullptr ? transfer_of : mean_transfer_ns)(own, times.shortest_ns);
  const size_t first = own.data() - unplayed.data();
  for (const auto outside : {indexes(first), indexes(first + own.size(), ends.size())}) {
    for (const size_t i : outside) {
      unplayed[i] += ns;
      ends[i] -= ns;
    }
  }
  Misfit misfit = measure(times);
  misfit.lent_ns = ns * (ends.size() - own.size()) / ends.size();
  return misfit;
}

Player::Misfit Player::measure(const MeetingTimes& times) const {
  const std::vector<float>& unplayed = lines_.unplayed;
  const auto count = static_cast<double>(unplayed.size());
  const float pivot_ns = std::clamp(unplayed[0], 0.0F, times.shortest_ns);
  const Powers of = powers_of(unplayed, pivot_ns, doubt_ns());
  const double transfer_ns = std::clamp<double>(pivot_ns + of.sum / count, 0, times.shortest_ns);
  const double shift = transfer_ns - pivot_ns;
  const double squares = std::max(of.squares - shift * (2 * of.sum - count * shift), 0.0);
  return {static_cast<float>(transfer_ns),
          std::sqrt((squares + kCostOfLeavingEarly * of.early_squares) / count)};
}

void Player::leave(uint32_t plane, size_t place, std::span<const float> stayed_ns, float common_ns,
                   bool may_be_slow) {
  if (follows_a_part(plane, place)) {
    lines_.clocks = lines_.ends;
    return;
  }
  const float far_ns =
      may_be_slow && shows_steps_ ? static_cast<float>(kErrorsOfTransfer * error_ns_) : INFINITY;
  move_clocks(stayed_ns, lines_.ends.data(), common_ns, far_ns, lines_.clocks.data());
}

// By how much a rank may seem to leave before a true partner has come.
float Player::doubt_ns() const { return shows_steps_ ? static_cast<float>(error_ns_) : INFINITY; }

// A wait among neighbours may hold a collective in some steps.
uint8_t Player::confirm_partners(size_t place, uint8_t recorded, const MeetingTimes& times) {
  const bool all_met =
      recorded != WaitModel::kEveryone &&
      play(place, WaitModel::kEveryone, times).ns < kLessInOne * play(place, recorded, times).ns;
  return all_met ? WaitModel::kEveryone : recorded;
}

// Those that have fitted best so far, unless others plainly do now, as a barrier does that comes in
// every twentieth step.
uint8_t Player::choose_partners(size_t place, const MeetingTimes& times) {
  std::vector<double>& totals_ns = totals_ns_[place];
  const size_t ranks = model_.meetings[place].own(lines_.ends).size();
  const std::vector<double> now_ns = mapped(indexes(totals_ns.size()), [&](size_t whom) {
    // Waits may be a mere transfer, but a step's last one is for somebody.
    if ((whom == WaitModel::kNobody && ends_step(place)) || !model_.partners[whom].suits(ranks))
      return double{INFINITY};
    // Without partners, the errors of the work would not count.
    return play(place, whom, times).ns + (whom == WaitModel::kNobody ? error_ns_ / 2 : 0);
  });
  for (size_t whom = 0; whom < now_ns.size(); ++whom)
    totals_ns[whom] += now_ns[whom] * (model_.partners[whom].everyone ? kLessInAll : 1);
  auto chosen = static_cast<uint8_t>(std::ranges::min_element(totals_ns) - totals_ns.begin());
  for (size_t whom = 0; whom < now_ns.size(); ++whom) {
    if (whom != WaitModel::kNobody && now_ns[whom] < kLessInOne * now_ns[chosen]) chosen = whom;
  }
  return chosen;
}

}  // namespace laggard::analysis
