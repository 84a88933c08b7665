// Writes today's version: the reader's own walk through a tile, with the fits as its choices.
#include "codec/codec.h"
#include "codec/decode/v2/modes.h"
#include "codec/decode/v2/tile.h"
#include "codec/encode/basis_fit.h"
#include "codec/encode/correction_fit.h"
#include "codec/encode/era_wait_fit.h"
#include "codec/encode/factor_fit.h"
#include "codec/encode/grain_fit.h"
#include "codec/encode/graph_fit.h"
#include "codec/encode/lifting.h"
#include "codec/encode/offset_fit.h"
#include "codec/encode/stepwise_fit.h"
#include "codec/encode/wait_fit.h"
#include "codec/plain_floats.h"

namespace laggard::codec {
namespace {

// A trial is out of date once the tile has grown or shrunk by this factor.
constexpr double kMostDrift = 1.4;
// With so many waits for regular partners in single steps, the wavelet mode always wins.
constexpr int kSurePhases = 2;

class TileWriter final : WaitChoices {
 public:
  TileWriter(const Tile& tile, const TileSource& source, bool seeks_phases)
      : tile_(tile), source_(source), seeks_phases_(seeks_phases) {}

  const std::vector<Phase>& found_phases() const { return phases_; }
  std::string write() {
    code_tile_v2(pass_, *this, nullptr);
    return std::move(channel_).finish_writing();
  }

 private:
  std::vector<Phase> phases() override {
    return phases_ = seeks_phases_ ? fit_phases(tile_, source_) : std::vector<Phase>();
  }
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
  Channel channel_;
  const Pass pass_{tile_, channel_, *this};
  LoadingFit loading_fit_{tile_, source_, pass_.factors};
  const bool seeks_phases_;
  std::vector<Phase> phases_;
  std::optional<EraWaitFit> wait_;
};

// One tile's values, ready to be coded in either mode.
class TileEncoder {
 public:
  TileEncoder(const BlockShape& shape, const Tallies& tallies, const GridSource& windows)
      : frame_(shape, tallies),
        bands_(source_.load(shape, frame_, windows)),
        tile_{shape, tallies, frame_, windows.ranks(), tile_means(frame_, bands_, 0)} {}

  Coded encode(Mode mode, bool seeks_phases = true) {
    std::string stored(1, static_cast<char>(mode));
    Trial alone = {mode};
    if (mode == Mode::kWavelet) {
      TileWriter writer(tile_, source_, seeks_phases);
      stored += writer.write();
      alone.phases = !writer.found_phases().empty();
      sure_ = std::ranges::count(writer.found_phases(), false, on_graph) >= kSurePhases &&
              !tile_.shape.widened();
    } else {
      stored += encode_stepwise(tile_, source_);
    }
    alone.bytes = static_cast<uint32_t>(stored.size());
    return {std::move(stored), pack_bands(frame_, bands_), alone};
  }

  Coded encode(Trial last) {
    Coded coded = encode(last.winner, last.phases);
    const uint32_t bytes = coded.trial.bytes;
    if (std::max(bytes, last.bytes) < kMostDrift * std::min(bytes, last.bytes)) {
      coded.trial = last;
    } else if (last.winner == Mode::kWavelet && !last.phases) {
      return encode(Trial{});
    } else if (!sure_) {
      Coded other = encode(last.winner == Mode::kWavelet ? Mode::kStepwise : Mode::kWavelet);
      if (other.trial.bytes < bytes) return other;
    }
    return coded;
  }

 private:
  static inline thread_local TileSource source_;
  const PlainFloats floats_;
  const Frame frame_;
  const Bands bands_;
  const Tile tile_;
  bool sure_ = false;  // That the stepwise mode would lose.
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
