// Writes today's version: the reader's own walk through a tile, with the fits as its choices.
#include "codec/codec.h"
#include "codec/decode/v2/modes.h"
#include "codec/decode/v2/tile.h"
#include "codec/encode/basis_fit.h"
#include "codec/encode/correction_fit.h"
#include "codec/encode/era_wait_fit.h"
#include "codec/encode/fits.h"
#include "codec/encode/lifting.h"
#include "codec/plain_floats.h"

namespace laggard::codec {
namespace {

// A trial is out of date once the tile has grown or shrunk by this factor. Rungs differ by less.
constexpr double kMostDrift = 2;
// With so many waits for regular partners in single steps, the wavelet mode always wins.
constexpr int kSurePhases = 2;
// The wavelet mode takes five times as long on noise, so it must win by this factor.
constexpr double kWaveletHandicap = 1.015;

class TileWriter final : WaitChoices {
 public:
  TileWriter(const Tile& tile, const TileSource& source, const std::vector<Phase>& phases)
      : tile_(tile), source_(source), phases_(phases) {}

  std::string write() {
    code_tile_v2(pass_, *this, nullptr);
    return std::move(channel_).finish_writing();
  }

 private:
  std::vector<Phase> phases() override { return phases_; }
  FactorPlan factors() override { return fit_factors(tile_, source_, phases_); }
  void loadings(size_t region, std::vector<float>& loadings) override {
    loadings = loading_fit_.loadings(region);
  }
  void level_corrections(size_t region, ConstLine predicted, float step_ns,
                         Symbols& corrections) override {
    find_level_corrections(source_.level(region), predicted, step_ns, corrections);
  }
  int64_t tick_ns(size_t region) override { return find_tick(tile_, source_, region); }
  int guard(size_t region) override { return choose_guard(pass_, source_, region); }
  Offsets offsets(const Place& place, std::span<const size_t> windows,
                  ConstLine previous) override {
    return fit_offsets(pass_, source_, place, windows, previous);
  }
  void corrections(const Place& place, size_t window, Symbols& corrections) override {
    find_corrections(tile_, source_, window, place.region, place.grain,
                     pass_.planes.predicted[window], corrections);
  }
  Graph graph() override { return fit_graph(pass_, source_, phases_); }
  WorkErrors work_errors(const Phase& phase, const Lines& work) override {
    return measure_work_errors(pass_, source_, phase, work);
  }
  WaitPlan begin_wait(const EraWait& wait) override {
    return wait_.emplace(tile_, source_, wait).plan();
  }
  int64_t wait_offset(uint32_t rank, const Strip& predicted, bool open) override {
    return wait_->offset(rank, predicted, open);
  }
  void wait_corrections(uint32_t rank, const Strip& predicted, Corrections& corrections) override {
    wait_->find_corrections(rank, predicted, corrections);
  }

  const Tile& tile_;
  const TileSource& source_;
  const std::vector<Phase>& phases_;
  Channel channel_;
  const Pass pass_{tile_, channel_, *this};
  LoadingFit loading_fit_{tile_, source_, pass_.factors};
  std::optional<EraWaitFit> wait_;
};

// One tile's values, ready to be coded in either mode.
class TileEncoder {
 public:
  TileEncoder(const BlockShape& shape, const Tallies& tallies, const GridSource& windows)
      : frame_(shape, tallies),
        bands_(source_.load(shape, frame_, windows)),
        tile_{shape, tallies, frame_, windows.ranks(), tile_means(frame_, bands_, 0)} {}
  // Each worker would otherwise keep a long block's worth of memory, though only one is at work.
  ~TileEncoder() {
    if (frame_.windows() > kBlockSteps) source_ = TileSource();
  }
  TileEncoder(const TileEncoder&) = delete;
  TileEncoder& operator=(const TileEncoder&) = delete;

  Coded encode(Mode mode, bool with_phases = true) {
    std::string stored(1, static_cast<char>(mode));
    Trial alone = {mode};
    if (mode == Mode::kWavelet) {
      alone.phases = with_phases && !phases().empty();
      stored += TileWriter(tile_, source_, alone.phases ? phases() : std::vector<Phase>()).write();
    } else {
      stored += encode_stepwise(tile_, source_);
    }
    alone.bytes = static_cast<uint32_t>(stored.size());
    return {std::move(stored), pack_bands(frame_, bands_), alone};
  }

  Coded encode(Trial last) {
    std::optional<Coded> winner;
    if (last.bytes != 0) {
      const uint32_t bytes = winner.emplace(encode(last.winner, last.phases)).trial.bytes;
      if (std::max(bytes, last.bytes) < kMostDrift * std::min(bytes, last.bytes)) {
        winner->trial = last;
        return *std::move(winner);
      }
    }
    const auto in = [&](Mode mode) {
      return winner && mode == last.winner && last.phases ? *std::move(winner) : encode(mode);
    };
    if (std::ranges::count(phases(), false, on_graph) >= kSurePhases && !tile_.shape.widened())
      return in(Mode::kWavelet);
    Coded stepwise = in(Mode::kStepwise);
    Coded wavelet = in(Mode::kWavelet);
    return std::move(kWaveletHandicap * wavelet.trial.bytes < stepwise.trial.bytes ? wavelet
                                                                                   : stepwise);
  }

 private:
  const std::vector<Phase>& phases() {
    return phases_ ? *phases_ : phases_.emplace(fit_phases(tile_, source_));
  }

  static inline thread_local TileSource source_;
  const PlainFloats floats_;
  const Frame frame_;
  const Bands bands_;
  const Tile tile_;
  std::optional<std::vector<Phase>> phases_;
};

}  // namespace

Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const GridSource& windows,
                  Trial last) {
  return TileEncoder(shape, tallies, windows).encode(last);
}

Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const GridSource& windows,
                  Mode mode) {
  return TileEncoder(shape, tallies, windows).encode(mode);
}

Coded encode_inner(const BlockShape& shape, const Tallies& tallies, TreeNode node,
                   std::span<const std::string> children_coarse) {
  const PlainFloats floats;
  return lift_children(Frame(shape, tallies), shape.tiling, node, children_coarse);
}

}  // namespace laggard::codec
