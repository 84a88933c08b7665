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
#include "codec/encode/mode_fit.h"
#include "codec/encode/offset_fit.h"
#include "codec/encode/stepwise_fit.h"
#include "codec/encode/wait_fit.h"
#include "codec/plain_floats.h"

namespace laggard::codec {
namespace {

class TileWriter final : WaitChoices {
 public:
  TileWriter(const Tile& tile, const TileSource& source) : tile_(tile), source_(source) {}

  std::string write() && {
    code_tile_v2(pass_, *this, nullptr);
    return std::move(channel_).finish_writing();
  }

 private:
  std::vector<Phase> phases() override { return phases_ = fit_phases(tile_, source_); }
  FactorPlan factors() override { return fit_factors(tile_, source_, phases_); }
  void loadings(size_t region, std::vector<float>& loadings) override {
    loadings = fit_loadings(tile_, source_, pass_.factors, region);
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
  std::vector<Phase> phases_;
  std::optional<EraWaitFit> wait_;
};

std::string write_tile(Mode mode, const Tile& tile, const TileSource& source) {
  return static_cast<char>(mode) + (mode == Mode::kWavelet ? TileWriter(tile, source).write()
                                                           : encode_stepwise(tile, source));
}

}  // namespace

Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const GridSource& windows,
                  std::optional<Mode> mode) {
  const PlainFloats floats;
  const Frame frame(shape, tallies);
  thread_local TileSource source;
  Bands bands = source.load(shape, frame, windows);
  const Tile tile{shape, tallies, frame, windows.ranks(), tile_means(frame, bands, 0)};
  if (!mode) mode = choose_mode(tile, source);
  std::string stored = write_tile(mode.value_or(Mode::kWavelet), tile, source);
  if (!mode) {
    std::string other = write_tile(Mode::kStepwise, tile, source);
    if (other.size() < stored.size()) stored = std::move(other);
  }
  return {std::move(stored), pack_bands(frame, std::move(bands))};
}

Coded encode_inner(const BlockShape& shape, const Tallies& tallies, TreeNode node,
                   std::span<const std::string> children_coarse) {
  const PlainFloats floats;
  return lift_children(Frame(shape, tallies), shape.tiling, node, children_coarse);
}

}  // namespace laggard::codec
