#include "support/planted_run.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

namespace laggard::testing {
namespace {

constexpr double kStepNs = 100e6;
constexpr double kLinkNs = 2e6;

}  // namespace

PlantedRun::PlantedRun(uint64_t seed, const PlantOptions& options)
    : random_(seed), options_(options) {
  draw_program();
  draw_values();
  causes_multiply_ = seed % 2 == 0;
  for (uint32_t count = below(4); count > 0; --count) draw_cause();
}

// The standard library's distributions differ from one library to the next.
double PlantedRun::normal() {
  const double radius = std::sqrt(-2 * std::log(1 - uniform(0, 1)));
  return radius * std::cos(uniform(0, 2 * std::numbers::pi));
}

void PlantedRun::draw_program() {
  constexpr uint32_t kSizes[] = {4, 8, 16, 24, 64, 96, 128, 256, 360, 512, 1024};
  const uint32_t drawn = kSizes[below(std::size(kSizes))];
  const uint32_t ranks = options_.ranks = options_.ranks != 0 ? options_.ranks : drawn;
  ranks_per_host_ = std::min(4U << below(4), std::max(ranks / 4, 2U));
  steps_ = 80 + below(160);
  phases_ = 1 + below(3);
  shared_wait_ = below(3) == 0;
  noise_ = uniform(0.005, 0.03);
  spread_ = uniform(0, 0.015);
  groups_ = {{0, ranks}};
  if (ranks >= 16 && below(4) == 0) {
    const auto first = static_cast<uint32_t>(ranks * uniform(0.3, 0.7));
    groups_ = {{0, first}, {first, ranks - first}};
  }
  for (size_t phase = 0; phase < phases_; ++phase) {
    const double phase_ns = kStepNs / phases_ * uniform(0.5, 1.5);
    for (const RankRange& group : groups_) {
      std::vector<double> shares(1 + below(groups_.size() == 1 ? 3 : 2));
      for (double& share : shares) share = uniform(0.2, 1);
      const double all = std::accumulate(shares.begin(), shares.end(), 0.0);
      for (const double share : shares) work_.push_back({phase, group, phase_ns * share / all});
    }
  }
  const double transfer_ns = kStepNs * uniform(0.002, 0.1) / phases_;
  for (size_t i = 0; i < steps_ * phases_; ++i)
    transfer_ns_.push_back(transfer_ns * std::exp(0.05 * normal()));
}

void PlantedRun::draw_values() {
  const size_t ranks = options_.ranks;
  const size_t columns = link_column() + 1;
  const double spike_rate = below(2) == 0 ? 0 : uniform(0, 0.1) / (ranks * columns);
  values_.resize(steps_ * columns * ranks);
  for (size_t rank = 0; rank < ranks; ++rank) {
    const double level = std::exp(spread_ * normal());
    for (size_t column = 0; column < columns; ++column) {
      const bool link = column == link_column();
      if (!link && !work_[column].ranks.contains(rank)) continue;
      const double ns = link ? kLinkNs : level * work_[column].ns;
      const auto measured = options_.noise.empty() ? std::span<const float>()
                                                   : options_.noise[below(options_.noise.size())];
      const size_t shift = random_() % steps_;
      for (size_t step = 0; step < steps_; ++step) {
        const double factor = measured.empty() ? std::exp(noise_ * normal())
                                               : measured[(step + shift) % measured.size()];
        const double spike_ns = uniform(0, 1) < spike_rate ? kStepNs * uniform(0.02, 0.3) : 0;
        values_[(step * columns + column) * ranks + rank] = ns * factor + spike_ns;
      }
    }
  }
}

void PlantedRun::draw_who(RankRange group, PlantedCause& cause) {
  const uint32_t first_host = (group.first + ranks_per_host_ - 1) / ranks_per_host_;
  const uint32_t hosts = std::max(group.end() / ranks_per_host_, first_host) - first_host;
  std::set<uint32_t> ranks;
  const auto add_where = [&](auto is_member) {
    for (uint32_t rank = group.first; rank < group.end(); ++rank) {
      if (is_member(rank)) ranks.insert(rank);
    }
  };
  const auto add_any = [&](uint32_t count) {
    for (; count > 0; --count) ranks.insert(group.first + below(group.count));
  };
  const auto add_hosts = [&](uint32_t count) {
    for (; count > 0; --count) {
      const uint32_t host = first_host + below(hosts);
      add_where([&](uint32_t rank) { return rank / ranks_per_host_ == host; });
    }
  };
  const uint32_t way = group.count < 8 ? 0 : below(groups_.size() > 1 ? 10 : 9);
  const uint32_t place = below(ranks_per_host_);
  const uint32_t stride = 3 + below(std::min(group.count / 2 - 2, 30U) + 1);
  const uint32_t length = 2 + below(group.count / 4);
  const uint32_t start = group.first + below(group.count - length + 1);
  if (way == 1) cause.who = "a few", add_any(2 + below(std::min(group.count / 4, 6U)));
  if (way == 2) cause.who = "many", add_any(length);
  if (way == 3 && hosts >= 3) cause.who = "host", add_hosts(1);
  if (way == 4 && hosts >= 8) cause.who = "hosts", add_hosts(3);
  if (way == 5)
    cause.who = "place", add_where([&](uint32_t of) { return of % ranks_per_host_ == place; });
  if (way == 6)
    cause.who = "socket",
    add_where([&](uint32_t of) { return of % ranks_per_host_ >= ranks_per_host_ / 2; });
  if (way == 7) cause.who = "range", add_where([&](uint32_t of) { return of - start < length; });
  if (way == 8)
    cause.who = "stride", add_where([&](uint32_t of) { return of % stride == place % stride; });
  if (way == 9) cause.who = "group", add_where([](uint32_t) { return true; });
  if (ranks.empty()) cause.who = "one", add_any(1);
  cause.ranks = {ranks.begin(), ranks.end()};
}

// Returns the mean strength.
double PlantedRun::draw_when(PlantedCause& cause) {
  constexpr const char* kWays[] = {"always", "always", "always", "spell",
                                   "from",   "period", "drift",  "once"};
  cause.when = kWays[below(std::size(kWays))];
  const auto first = static_cast<size_t>(steps_ * uniform(0.1, 0.6));
  const auto length = static_cast<size_t>(steps_ * uniform(0.1, 0.35));
  const size_t period = 2 + below(19);
  if (cause.when == "period") cause.period = period;
  for (size_t step = 0; step < steps_; ++step) {
    cause.strength.push_back(cause.when == "spell"    ? step - first < length
                             : cause.when == "from"   ? step >= first
                             : cause.when == "period" ? step % period == first % period
                             : cause.when == "drift"  ? static_cast<float>(step) / steps_
                             : cause.when == "once"   ? step == first
                                                      : 1);
  }
  return std::accumulate(cause.strength.begin(), cause.strength.end(), 0.0) / steps_;
}

void PlantedRun::draw_cause() {
  PlantedCause cause;
  const RankRange group = groups_[below(groups_.size())];
  draw_who(group, cause);
  const double duty = draw_when(cause);
  for (size_t column = 0; column < work_.size(); ++column) {
    if (work_[column].ranks == group) cause.columns.push_back(column);
  }
  const uint32_t where = below(10);
  const size_t one = cause.columns[below(cause.columns.size())];
  if (where >= 3) cause.columns = {one};
  if (where == 9 && cause.who == "host" && groups_.size() == 1) cause.columns = {link_column()};
  double usual_ns = 0;
  for (const size_t column : cause.columns)
    usual_ns += column == link_column() ? kLinkNs : work_[column].ns;
  // It would add from 4% to 40% to a run with no noise.
  const double factor = kStepNs * 0.04 * std::pow(10, uniform(0, 1)) / duty / usual_ns;
  for (float& strength : cause.strength) strength *= factor;
  // Two causes on the same ranks could not be told apart, or from one.
  const auto same = [&](const PlantedCause& other) { return other.ranks == cause.ranks; };
  if (std::ranges::none_of(causes_, same)) causes_.push_back(std::move(cause));
}

std::vector<Region> PlantedRun::regions() const {
  std::vector<Region> regions;
  for (size_t column = 0; column < work_.size(); ++column)
    regions.push_back({fmt::format("work{}", column)});
  regions.push_back({"link", RegionKind::kWait});
  for (size_t phase = 0; phase < (shared_wait_ ? 1 : phases_); ++phase)
    regions.push_back({fmt::format("wait{}", phase), RegionKind::kWait});
  return regions;
}

double PlantedRun::play(unsigned removed, Grid* grid) const {
  const size_t ranks = options_.ranks;
  const size_t columns = link_column() + 1;
  double wall_ns = 0;
  for (size_t step = 0; step < steps_; ++step) {
    const std::span<const float> plain(&values_[step * columns * ranks], columns * ranks);
    std::vector<double> values(plain.begin(), plain.end());
    for (size_t i = 0; i < causes_.size(); ++i) {
      if ((removed >> i & 1) != 0) continue;
      for (const size_t column : causes_[i].columns) {
        const double usual_ns = column == link_column() ? kLinkNs : work_[column].ns;
        for (const uint32_t rank : causes_[i].ranks) {
          // More work brings its share of noise, but none of the system's delays.
          const size_t at = column * ranks + rank;
          const double noisy_ns = std::min<double>(plain[at], 1.1 * usual_ns);
          values[at] += causes_[i].strength[step] * noisy_ns *
                        (causes_multiply_ ? values[at] / plain[at] : 1);
        }
      }
    }
    for (size_t phase = 0; phase < phases_; ++phase) {
      std::vector<double> arrivals(ranks);
      for (size_t column = 0; column < columns; ++column) {
        if (phase != (column == link_column() ? 0 : work_[column].phase)) continue;
        for (size_t rank = 0; rank < ranks; ++rank) arrivals[rank] += values[column * ranks + rank];
        if (grid != nullptr)
          std::copy_n(&values[column * ranks], ranks, grid->line(step, column).begin());
      }
      const double end_ns = std::ranges::max(arrivals) + transfer_ns_[step * phases_ + phase];
      wall_ns += end_ns;
      for (size_t rank = 0; grid != nullptr && rank < ranks; ++rank)
        grid->line(step, columns + (shared_wait_ ? 0 : phase))[rank] +=
            std::llround(end_ns - arrivals[rank]);
    }
  }
  return wall_ns;
}

query::TraceBuilder PlantedRun::build() const {
  Grid grid(steps_, regions().size(), {0, options_.ranks});
  play(0, &grid);
  query::TraceBuilder builder({.ranks = options_.ranks}, ranks_per_host_, {.has_clock = false});
  builder.add_steps(regions(), grid, {.window_steps = options_.window_steps}).end();
  return builder;
}

std::string PlantedRun::description() const {
  std::string text = fmt::format(
      "{} ranks, {} a host, {} groups, {} steps, {} regions in {} phases{}, noise {:.3f}, spread "
      "{:.3f}\n",
      options_.ranks, ranks_per_host_, groups_.size(), steps_, work_.size(), phases_,
      shared_wait_ ? " with one wait" : "", noise_, spread_);
  text += "  regions, as phase/first rank:";
  for (const WorkRegion& region : work_)
    text += fmt::format(" {}/{}", region.phase, region.ranks.first);
  text += "\n";
  for (const PlantedCause& cause : causes_) {
    const auto first = std::ranges::find_if(cause.strength, [](float of) { return of > 0; });
    text += fmt::format("  planted: {} ({} from {}) in {}, {} from {} (period {}), by {:.2f}\n",
                        cause.who, cause.ranks.size(), cause.ranks[0],
                        fmt::join(cause.columns, "+"), cause.when, first - cause.strength.begin(),
                        cause.period, std::ranges::max(cause.strength));
  }
  return text;
}

}  // namespace laggard::testing
