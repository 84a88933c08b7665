#include "codec/decode/frozen/factors.h"

#include <cmath>

namespace laggard::codec {
namespace {

constexpr int kCountBits = 4;
constexpr float kUsualFading = 0.25F;  // The usual sizes follow about four lines.
// These keep a factor's size finite and above zero, whatever the bytes say.
constexpr float kLargestSquare = 0x1p40F;
constexpr float kLeastSize = 0x1p-10F;

}  // namespace

// Four steps to an octave, from 1/64.
float QuantizedLine::step() const { return std::ldexp(4.0F + step_code % 4, step_code / 4 - 8); }

// Walks down the time tree. The writer walks too, to learn what a reader gets.
struct Factors::Walk {
  enum { kDifference, kSpare, kLastSizes, kUsualSizes, kLines };

  Walk(Factors& out, Channel& channel, uint32_t ranks, FactorPlan& plan)
      : out(out), channel(channel), plan(plan), coder(channel), bands(subbands(ranks)) {
    scratch.reshape(kLines, ranks);
    std::ranges::fill(scratch[kLastSizes], 0);
    std::ranges::fill(scratch[kUsualSizes], 0);
  }

  // A large coefficient tends to lie under a large parent, and where earlier lines had large ones.
  void describe(RankRange band, ConstLine line, bool has_parents, Hints& hints) const {
    const float finest = band.end() == line.size();
    const ConstLine last = scratch[kLastSizes].subspan(band.first);
    const ConstLine usual = scratch[kUsualSizes].subspan(band.first);
    hints.add([=](size_t) { return finest; });
    hints.add([=](size_t i) { return last[i]; });
    hints.add([=](size_t i) { return usual[i]; });
    const Line parents = hints.add();
    for (uint32_t i = 0; i < band.count; ++i) {
      const uint32_t parent = std::min((band.first + 1) / 2 + i / 2, band.first - 1);
      parents[i] = has_parents ? size_hint(line[parent]) : 0;
    }
  }
  static float size_hint(float coefficient) { return lesser(0.5F * std::abs(coefficient), 2); }

  // Returns false, and leaves `line` alone, if it is all zeros.
  bool code_line(size_t factor, QuantizedLine& coded, Line line) {
    if (!channel.bit(any[std::min<size_t>(factor, 3)], !coded.bands.empty())) return false;
    step_code += channel.signed_number(step_change, coded.step_code - step_code, kMaxStepCode);
    if (step_code < 0 || step_code > kMaxStepCode) malformed("a step is out of range");
    coded.step_code = step_code;
    coded.wavelet =
        static_cast<Wavelet>(channel.number(wavelet, static_cast<int>(coded.wavelet), 2));
    coded.bands.resize(bands.size());
    std::ranges::fill(line, 0);
    for (size_t index = 0; index < bands.size(); ++index) {
      const RankRange band = bands[index];
      coder.code(band.count, coded.bands[index], [&](Hints& hints) {
        describe(band, line, index > 0 && coded.wavelet != Wavelet::kNone, hints);
      });
      for (const auto [at, value] : coded.bands[index]) line[band.first + at] = value;
    }
    const Line last = scratch[kLastSizes];
    const Line usual = scratch[kUsualSizes];
    for_lanes(line.size(), [=, step = coded.step()](size_t i) {
      last[i] = size_hint(line[i]);
      usual[i] = (1 - kUsualFading) * usual[i] + kUsualFading * last[i] + kTrace;
      line[i] *= step;
    });
    invert(coded.wavelet, line, scratch[kSpare]);
    return true;
  }

  // Each window is coded as on the same side as the one before it, or not.
  WindowSet code_late_side(WindowSet windows, WindowSet late) {
    WindowSet result;
    bool side = false;
    bool turned = false;
    windows.take_first();
    windows.for_each([&](size_t window) {
      turned = channel.bit(turns[!result.empty()][turned], side != late.has(window));
      side ^= turned;
      result.add(window, side);
    });
    if (result.empty()) malformed("a split has an empty side");
    return result;
  }

  void code_node(WindowSet windows, bool is_era_or_more) {
    const auto planned =
        std::ranges::find(plan.splits, windows, [](const Split& s) { return s.early | s.late; });
    const bool wanted = planned != plan.splits.end();
    if (windows.count() == 1 || !channel.bit(splits[is_era_or_more], wanted)) {
      if (is_era_or_more) out.eras_.push_back(windows);
      windows.for_each([&](size_t window) { out.span_of_[window] = windows.first(); });
      return;
    }
    Split split = wanted ? std::move(*planned) : Split{};
    split.late = code_late_side(windows, split.late);
    split.early = windows.without(split.late);
    split.parts_eras = is_era_or_more && channel.bit(parts_eras, split.parts_eras);
    if (is_era_or_more && !split.parts_eras) out.eras_.push_back(windows);
    split.differences.resize(out.count_);
    const float late_share = static_cast<float>(split.late.count()) / windows.count();
    for (size_t factor = 0; factor < out.count_; ++factor) {
      const Line early = out.lines_[split.early.first() * out.count_ + factor];
      const Line late = out.lines_[split.late.first() * out.count_ + factor];
      const Line difference = scratch[kDifference];
      std::ranges::copy(early, late.begin());
      if (!code_line(factor, split.differences[factor], difference)) continue;
      add_scaled(early, -late_share, difference);
      add_scaled(late, 1 - late_share, difference);
    }
    code_node(split.early, split.parts_eras);
    code_node(split.late, split.parts_eras);
  }

  Factors& out;
  Channel& channel;
  FactorPlan& plan;
  SymbolCoder coder;
  std::vector<RankRange> bands;
  Lines scratch;
  int step_code = kUnitStepCode;
  Flag any[4], turns[2][2], splits[2], parts_eras;
  NumberModel step_change, wavelet;
};

void Factors::code(Channel& channel, size_t windows, uint32_t ranks, FactorPlan plan) {
  count_ = channel.bits(plan.means.size(), kCountBits);
  if (count_ > kMaxFactors) malformed("there are too many factors");
  plan.means.resize(count_);
  lines_.reshape(windows * count_, ranks);
  eras_.clear();
  Walk walk(*this, channel, ranks, plan);
  for (size_t factor = 0; factor < count_; ++factor) {
    const Line mean = lines_[factor];
    if (!walk.code_line(factor, plan.means[factor], mean)) std::ranges::fill(mean, 0);
  }
  walk.code_node(WindowSet::below(windows), true);
  std::ranges::sort(eras_, {}, &WindowSet::first);
  measure_sizes(ranks);
}

// The fourth moment weighs the few ranks that are far out, whose errors would cost corrections.
void Factors::measure_sizes(uint32_t ranks) {
  for (size_t factor = 0; factor < count_; ++factor) {
    float moment = 0;
    for (const WindowSet& era : eras_) {
      const ConstLine values = line(era.first(), factor);
      moment += sum_lanes(ranks, [=](size_t i) {
        const float square = lesser(values[i] * values[i], kLargestSquare);
        return square * square;
      });
    }
    sizes_[factor] = greater(std::sqrt(std::sqrt(moment / ranks / eras_.size())), kLeastSize);
  }
}

}  // namespace laggard::codec
