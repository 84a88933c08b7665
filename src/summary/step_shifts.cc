#include "summary/step_shifts.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "entropy/number_coder.h"
#include "model/vectorised.h"

namespace laggard {
namespace {

// The finest unit is this part of a window's maximum, for each of its steps. Part of the stored
// form.
constexpr double kUnitsInMaximum = 50;
constexpr int32_t kMostUnits = 50 * kBlockSteps;
// A shift is rounded up from this part of a unit. Small ones cost more bytes than they are worth.
constexpr double kRoundedUpFrom = 0.7;

using Length = uint32_t;

std::string_view own_part(std::string_view section) {
  Length length = 0;
  require_sound(section.size() >= sizeof length);
  std::memcpy(&length, section.data(), sizeof length);
  require_sound(length <= section.size() - sizeof length);
  return section.substr(sizeof length, length);
}

using Strip = std::array<float, StepShifts::kStripRanks>;

// Folds halves onto each other, which vectorises without changing the order of the additions.
[[gnu::always_inline]] inline float sum_of(Strip strip) {
#pragma GCC unroll 5
  for (size_t half = strip.size() / 2; half > 0; half /= 2) {
    for (size_t i = 0; i < half; ++i) strip[i] += strip[i + half];
  }
  return strip[0];
}

// Fills `lines` with one region's strips in each step of a window, without what the steps' lists
// hold anyway. The last strip is padded with zeros.
LAGGARD_VECTORISED void read_strips(const Summary& summary, const GridSource& steps,
                                    Range<size_t> planes, size_t region, std::span<Strip> lines) {
  const size_t strips = lines.size() / planes.count;
  std::vector<int64_t> line(strips * StepShifts::kStripRanks);
  for (size_t step = 0; step < planes.count; ++step) {
    const size_t plane = planes.first + step;
    const int64_t ceiling_ns = summary.steps.planes() > 0
                                   ? summary.steps.at(plane, region).slowest().back().ns
                                   : kMaxStepNs;
    steps.read(plane, region, 0, std::span(line).first(steps.ranks().count));
    for (size_t strip = 0; strip < strips; ++strip) {
      const int64_t* const from = &line[strip * StepShifts::kStripRanks];
      Strip& into = lines[step * strips + strip];
      for (size_t i = 0; i < into.size(); ++i) {
        // Vector units convert no 64-bit integers, but a double just above 2^52 holds one as it is.
        const int64_t bits = std::min(from[i], ceiling_ns) | std::bit_cast<int64_t>(0x1p52);
        into[i] = static_cast<float>(std::bit_cast<double>(bits) - 0x1p52);
      }
    }
  }
}

// Puts one strip's sum in each step into `sums_ns`. Returns the squares of what those leave
// unexplained in single ranks.
LAGGARD_VECTORISED float add_up_strip(const Strip* first, size_t strips, std::span<float> sums_ns) {
  Strip window_ns{}, squares{};
  for (size_t step = 0; step < sums_ns.size(); ++step) {
    const Strip& line = first[step * strips];
    sums_ns[step] = sum_of(line);
    for (size_t i = 0; i < line.size(); ++i) window_ns[i] += line[i];
  }
  const float whole_ns = sum_of(window_ns) + 1;
  for (size_t step = 0; step < sums_ns.size(); ++step) {
    const Strip& line = first[step * strips];
    const float share = sums_ns[step] / whole_ns;
    for (size_t i = 0; i < line.size(); ++i)
      squares[i] += (line[i] - share * window_ns[i]) * (line[i] - share * window_ns[i]);
  }
  return sum_of(squares);
}

}  // namespace

std::vector<double> shares_by_sums(const Summary& summary, Range<size_t> step_planes,
                                   size_t region) {
  std::vector<double> shares(step_planes.count);
  for (size_t step = 0; step < shares.size() && summary.steps.planes() > 0; ++step) {
    const Tally& tally = summary.steps.at(step_planes.first + step, region);
    __int128 unlisted_ns = tally.sum_ns;
    for (const RankValue& entry : tally.slowest()) unlisted_ns -= entry.ns;
    shares[step] = static_cast<double>(unlisted_ns);
  }
  const double all_ns = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share = all_ns > 0 ? share / all_ns : 1.0 / shares.size();
  return shares;
}

StepShifts::StepShifts(const BlockShape& shape, const Summary& summary, uint32_t ranks)
    : strips_((ranks + kStripRanks - 1) / kStripRanks),
      coarseness_(shape.regions.size()),
      lines_(shape.regions.size() * shape.saved_steps()) {
  for (size_t plane = 0; plane < shape.windows.size(); ++plane) {
    const uint64_t steps = shape.windows[plane].count;
    const double unit_ns = summary.windows.max_ns(shape, plane) / kUnitsInMaximum / steps;
    units_ns_.insert(units_ns_.end(), steps, steps > 1 ? unit_ns : 0);
  }
}

StepShifts::StepShifts(const BlockShape& shape, const Summary& summary, const GridSource& steps)
    : StepShifts(shape, summary, steps.ranks().count) {
  for (size_t region = 0; region < steps.regions(); ++region) {
    const bool has_steps = shape.work_steps && shape.regions[region].kind == RegionKind::kWork;
    if (!has_steps) measure(shape, summary, steps, region);
  }
}

StepShifts::StepShifts(const BlockShape& shape, const Summary& summary, uint32_t ranks,
                       std::string_view section)
    : StepShifts(shape, summary, ranks) {
  Reader reader(own_part(section));
  code(reader);
  require_sound(reader.finished());
}

// The unit is as large as the noise of single ranks, so that the means of noise are not stored.
void StepShifts::measure(const BlockShape& shape, const Summary& summary, const GridSource& steps,
                         size_t region) {
  const RankRange ranks = {0, steps.ranks().count};
  std::vector<std::vector<double>> shifts(units_ns_.size());
  std::vector<Strip> lines;
  double squares = 0, values = 1;
  Range<size_t> planes;
  for (size_t window = 0; window < shape.windows.size(); ++window) {
    planes = {planes.end(), shape.windows[window].count};
    const double unit_ns = units_ns_[planes.first];
    if (unit_ns == 0 || summary.windows.at(window, region).max_ns() < unit_ns) continue;
    lines.resize(planes.count * strips_);
    read_strips(summary, steps, planes, region, lines);
    const std::vector<double> shares = shares_by_sums(summary, planes, region);
    std::vector<float> sums_ns(planes.count);
    double squares_ns = 0;
    for (uint32_t strip = 0; strip < strips_; ++strip) {
      squares_ns += add_up_strip(&lines[strip], strips_, sums_ns);
      const double window_ns = std::accumulate(sums_ns.begin(), sums_ns.end(), 0.0);
      const uint32_t count = RankRange{strip * kStripRanks, kStripRanks}.within(ranks).count;
      for (size_t step = 0; step < planes.count; ++step) {
        shifts[planes.first + step].push_back((sums_ns[step] - shares[step] * window_ns) /
                                              (count * unit_ns));
      }
    }
    squares += squares_ns / (unit_ns * unit_ns);
    values += static_cast<double>(planes.count * ranks.count);
  }

  const double coarseness =
      std::clamp<double>(std::round(std::sqrt(squares / values)), 1, kMostUnits);
  const auto rounded = [&](double shift) {
    const double size =
        std::min<double>(std::abs(shift) / coarseness + 1 - kRoundedUpFrom, kMostUnits);
    return static_cast<int32_t>(std::copysign(size, shift));
  };
  for (size_t step = 0; step < shifts.size(); ++step) {
    if (std::ranges::none_of(shifts[step], rounded)) continue;
    coarseness_[region] = static_cast<uint32_t>(coarseness);
    std::ranges::transform(shifts[step], std::back_inserter(lines_[region * shifts.size() + step]),
                           rounded);
  }
}

template <typename Coder>
void StepShifts::code(Coder& coder) {
  NumberModel coarseness;
  for (size_t region = 0; region < coarseness_.size(); ++region) {
    const uint64_t coded = code_number(coder, coarseness, coarseness_[region]);
    require_sound(coded <= kMostUnits);
    coarseness_[region] = static_cast<uint32_t>(coded);
    BitModel any;
    std::array<SignedModel, 3> changes;  // By the sign of the strip before.
    for (size_t step = 0; coded != 0 && step < units_ns_.size(); ++step) {
      std::vector<int32_t>& line = lines_[region * units_ns_.size() + step];
      if (units_ns_[step] == 0 || !coder.bit(any, !line.empty())) continue;
      line.resize(strips_);
      int64_t before = 0;
      for (int32_t& shift : line) {
        SignedModel& model = changes[std::clamp<int64_t>(before, -1, 1) + 1];
        const uint64_t next = before + code_difference(coder, model, shift - before);
        require_sound(size_of(next) <= kMostUnits);
        before = shift = static_cast<int32_t>(next);
      }
    }
  }
}

std::string StepShifts::stored() const {
  Writer writer;
  StepShifts(*this).code(writer);  // The coder writes back what it codes.
  std::string bytes = std::move(writer).finish();
  const auto length = static_cast<Length>(bytes.size());
  return bytes.insert(0, reinterpret_cast<const char*>(&length), sizeof length);
}

std::string_view StepShifts::past(std::string_view section) {
  return section.substr(sizeof(Length) + own_part(section).size());
}

double StepShifts::unit_ns(size_t step_plane, size_t region) const {
  return units_ns_[step_plane] * coarseness_[region];
}

}  // namespace laggard
