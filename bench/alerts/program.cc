#include "program.h"

#include <fmt/format.h>

#include <cmath>

#include "import/replay.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "simulate/random.h"

namespace laggard::tree {
namespace {

constexpr float kAdvectShare = 0.4F, kSolveShare = 1 - kAdvectShare, kRegridShare = 0.1F;
// The correlation of a rank's load across a regrid.
constexpr float kRegridKeeps = 0.8F;
constexpr size_t kRememberedSteps = 1000;

}  // namespace

MeasuredNoise::MeasuredNoise(const std::string& file, const std::vector<std::string>& wait_regions,
                             size_t reach) {
  const auto source = importer::open_timings(file, {.wait_regions = wait_regions});
  const size_t regions = source->regions().size();
  factors.resize(source->ranks());
  std::vector<int64_t> rows(source->ranks() * regions);
  for (uint64_t step = 0; step < source->steps(); ++step) {
    source->read(step, {0, source->ranks()}, rows);
    std::vector<float> work(source->ranks());
    for (size_t i = 0; i < rows.size(); ++i) {
      step_time += net::Time(rows[i] / static_cast<int64_t>(source->ranks() * source->steps()));
      if (source->regions()[i % regions].kind == RegionKind::kWork)
        work[i / regions] += static_cast<float>(rows[i]);
    }
    const float all = sum_of(work, std::identity{});
    for (size_t rank = 0; rank < work.size(); ++rank) factors[rank].push_back(work[rank] / all);
  }
  for (std::vector<float>& series : factors) {
    series = mapped(indexes(series.size()), [&](size_t step) {
      const auto near =
          indexes(step - std::min(step, reach), std::min(step + reach + 1, series.size()));
      return series[step] / quantile(mapped(near, [&](size_t at) { return series[at]; }), 0.5);
    });
  }
}

Program::Program(const Conditions& conditions, uint64_t seed)
    : job(conditions.shape),
      conditions_(conditions),
      random_(seed),
      // A large job of quick steps would take hours to play.
      step_seconds_(static_cast<float>(
          std::exp(uniform(std::log(conditions.shape.ranks > 1024 ? 0.5 : 0.1), std::log(1.5))))),
      regrid_every_(std::array{10, 20, 100}.at(random_() % 3)),
      loads_(conditions.shape.ranks),
      noise_(loads_),
      work_(loads_),
      seconds_(loads_),
      borrowed_(loads_.size()) {
  const uint32_t drawn = random_() % 2 == 0 ? 1 : conditions.shape.ranks_a_host;
  const uint32_t count = conditions.victims > 0 ? conditions.victims : drawn;
  victims_ = {static_cast<uint32_t>(random_() % (loads_.size() / count)) * count, count};
  regrid(0);
}

std::string Program::description() const {
  return fmt::format("{} steps of {:.2f} s, with a regrid every {}", steps_, step_seconds_,
                     regrid_every_);
}

void Program::regrid(float kept) {
  const simulate::Draws draws(random_());
  for (uint32_t rank = 0; rank < loads_.size(); ++rank)
    loads_[rank] = kept * loads_[rank] + std::sqrt(1 - kept * kept) * draws.normal(rank);
}

// Measured noise keeps its own pace, since what matters is how many seconds a slow spell lasts.
void Program::draw_noise() {
  const simulate::Draws draws(random_());
  if (!conditions_.measured) {
    for (uint32_t rank = 0; rank < noise_.size(); ++rank)
      noise_[rank] = simulate::portable_exp(conditions_.noise * draws.normal(rank));
    return;
  }
  if (job.now() < noise_due_at_) return;
  noise_due_at_ = job.now() + conditions_.measured->step_time;
  const auto& factors = conditions_.measured->factors;
  for (uint32_t rank = 0; rank < noise_.size(); ++rank) {
    std::span<const float>& left = borrowed_[rank];
    // A host's ranks borrow from neighbours at one step, and so keep what those have in common.
    const uint32_t host = rank / conditions_.shape.ranks_a_host;
    if (left.empty()) {
      left = std::span(factors[(draws.bits(2 * host) + rank) % factors.size()])
                 .subspan(draws.bits(2 * host + 1) % factors[0].size());
    }
    noise_[rank] = left.front();
    left = left.subspan(1);
  }
}

std::pair<float, float> Program::factors_for(float slowness) const {
  if (victims_.count > 1) return {1 + slowness, 1 + slowness};
  return {1, 1 + slowness / kSolveShare};
}

void Program::meet(WatchedJob::Place work, WatchedJob::Place wait, float share,
                   float victims_factor) {
  for (size_t rank = 0; rank < work_.size(); ++rank) seconds_[rank] = share * work_[rank];
  for (const size_t rank : indexes(victims_.first, victims_.end()))
    seconds_[rank] *= victims_factor;
  // One rank runs three times as slowly, for up to 200 ms.
  if (float& one = seconds_[random_() % seconds_.size()]; random_() % 8 == 0)
    one += std::min(2 * one, 0.133F);
  job.meet(work, wait, seconds_);
}

void Program::step() {
  draw_noise();
  for (size_t rank = 0; rank < work_.size(); ++rank) {
    work_[rank] =
        step_seconds_ * simulate::portable_exp(conditions_.spread * loads_[rank]) * noise_[rank];
  }
  history_.emplace_back(std::ranges::max(work_),
                        std::ranges::max(std::span(work_).subspan(victims_.first, victims_.count)));
  if (history_.size() > kRememberedSteps) history_.pop_front();
  const auto [in_advect, in_solve] = factors_for(slowness_);
  meet(WatchedJob::kAdvect, WatchedJob::kHalo, kAdvectShare, in_advect);
  meet(WatchedJob::kSolve, WatchedJob::kAllreduce, kSolveShare, in_solve);
  if (++steps_ % regrid_every_ == 0) {
    meet(WatchedJob::kRegrid, WatchedJob::kAllreduce, kRegridShare, in_advect);
    regrid(kRegridKeeps);
  }
  job.end_step();
}

// Rank 0 alone does it, or all ranks do at their own speeds. The others may wait where they do in
// every step.
void Program::pause(WatchedJob::Place place) {
  const double length = uniform(30, 300);
  const bool is_shared = random_() % 2 == 0;
  for (float& own : seconds_) own = static_cast<float>(is_shared ? uniform(0.3, 1) * length : 1e-3);
  seconds_[0] = static_cast<float>(length);
  job.meet(place, random_() % 2 == 0 ? WatchedJob::kBarrier : WatchedJob::kAllreduce, seconds_);
}

void Program::set_up() { pause(WatchedJob::kSetUp); }
void Program::checkpoint() { pause(WatchedJob::kCheckpoint); }

uint32_t Program::hang(net::Time length) {
  const auto rank = static_cast<uint32_t>(random_() % work_.size());
  const double at = uniform(0, 1 + kRegridShare / static_cast<double>(regrid_every_));
  const WatchedJob::Place place = at < kAdvectShare ? WatchedJob::kAdvect
                                  : at < 1          ? WatchedJob::kSolve
                                                    : WatchedJob::kRegrid;
  job.tamper = [rank, way = random_() % 3](uint32_t other, HeardProcess& process) {
    process.stopped = other == rank && way == 0;
    if (other == rank && way == 1) process.open_region = WatchedJob::kBarrier;
  };
  seconds_ = mapped(work_, [](float own) { return own / 2; });
  seconds_[rank] = 1e6;
  job.meet(place, place == WatchedJob::kAdvect ? WatchedJob::kHalo : WatchedJob::kAllreduce,
           seconds_, job.now() + length);
  return rank;
}

void Program::slow_job(float share) {
  const auto time_with = [&](float slowness) {
    const std::pair factors = factors_for(slowness);
    return sum_of(history_, [&](const std::pair<float, float>& most) {
      return kAdvectShare * std::max(most.first, factors.first * most.second) +
             kSolveShare * std::max(most.first, factors.second * most.second);
    });
  };
  while (time_with(slowness_) < (1 + share) * time_with(0)) slowness_ += 0.002F;
}

}  // namespace laggard::tree
