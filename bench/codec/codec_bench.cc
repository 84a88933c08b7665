// Codes a file of timings on one core with the functions that the aggregators and readers call,
// checks every value, and prints sizes and speeds beside those of ZFP and zstd.
#include <CLI/CLI.hpp>

#include "codec/lanes.h"
#include "import/replay.h"
#include "model/error.h"
#include "peers.h"
#include "support/whole_block.h"

namespace laggard::bench {
namespace {

struct Options {
  std::string path;
  importer::ReplayOptions replay;
  uint32_t tile_ranks = 0;  // As in a run.
  uint32_t block_steps = kBlockSteps;
  ErrorBounds bounds;
  std::optional<codec::Mode> mode;
  int zstd_level = 9;
  bool alone = false;
};

struct Ours {
  Score tiles;  // Its times include the inner nodes.
  double inner_bytes = 0;
  double summary_bytes = 0;
  double summary_seconds = 0;
  double overview_seconds = 0;
  double levels_seconds = 0;
  std::vector<codec::Trial> trials;
  Grid decoded;  // Kept from block to block, as readers do.
};

Tallies run_ours(const Block& block, std::optional<codec::Mode> mode, Ours& ours) {
  Summary summary;
  timed(ours.summary_seconds, [&] { summary = codec::summarize_block(block.shape, block.tiles); });
  ours.summary_bytes += encode_summary(block.shape, summary).size();
  codec::Sections sections;
  timed(ours.tiles.encode_seconds, [&] {
    sections = codec::encode_block(block.shape, summary.windows, block.tiles, mode, ours.trials);
  });
  ours.trials = sections.trials;
  for (const std::string& section : sections.tiles) ours.tiles.bytes += section.size();
  for (const std::string& section : sections.inner) ours.inner_bytes += section.size();

  std::optional<codec::BlockDecoder> decoder;
  timed(ours.overview_seconds, [&] {
    decoder.emplace(block.shape, summary.windows, sections.inner).total_work_overview();
  });
  Grid& decoded = ours.decoded;
  Grid levels;
  for (uint32_t tile = 0; tile < block.tiles.size(); ++tile) {
    timed(ours.tiles.decode_seconds,
          [&] { decoder->decode_tile(tile, sections.tiles[tile], decoded); });
    timed(ours.levels_seconds, [&] { decoder->decode_levels(tile, sections.tiles[tile], levels); });
    const std::string broken =
        codec::find_broken_promise(block.shape, summary.windows, block.tiles[tile], decoded);
    if (!broken.empty()) throw Error("{}", broken);
  }
  return summary.windows;
}

void run(const Options& options) {
  const auto source = importer::open_timings(options.path, options.replay);
  Block block;
  block.shape.tiling = choose_tiling(source->ranks(), options.tile_ranks, 0);
  block.shape.bounds = options.bounds;
  Ours ours;
  Score zfp;
  Score zstd;
  double blocks = 0;
  for (uint64_t step = 0; step < source->steps(); step += options.block_steps, ++blocks) {
    block.read(*source, step, options.block_steps);
    const Tallies tallies = run_ours(block, options.mode, ours);
    if (options.alone) continue;
    const Scaled scaled(block, tallies);
    run_zfp(scaled, zfp);
    run_zstd(scaled, options.zstd_level, zstd);
  }

  const auto steps = static_cast<double>(source->steps());
  const double millions = 1e-6 * steps * source->ranks() * source->regions().size();
  const auto print = [&](std::string_view name, const Score& score) {
    fmt::print("{:<20}{:>12.1f}{:>12.0f}{:>12.0f}\n", name, score.bytes / steps,
               millions / score.encode_seconds, millions / score.decode_seconds);
  };
  fmt::print("{:<20}{:>12}{:>12}{:>12}\n", "", "bytes/step", "encode M/s", "decode M/s");
  const Score transform{ours.tiles.bytes + ours.inner_bytes, ours.tiles.encode_seconds,
                        ours.tiles.decode_seconds + ours.overview_seconds};
  print("laggard", {transform.bytes + ours.summary_bytes,
                    transform.encode_seconds + ours.summary_seconds, transform.decode_seconds});
  print("  without the lists", transform);
  fmt::print("{:<20}{:>12.1f}\n", "    inner nodes", ours.inner_bytes / steps);
  if (!options.alone) {
    print("ZFP", zfp);
    print(fmt::format("quantise + zstd -{}", options.zstd_level), zstd);
  }
  fmt::print(
      "Every value is within its bound. A block's overview takes {:.2f} ms, "
      "and its levels {:.2f} ms.\n",
      1e3 * ours.overview_seconds / blocks, 1e3 * ours.levels_seconds / blocks);
}

}  // namespace
}  // namespace laggard::bench

int main(int argc, char** argv) try {
  using namespace laggard::codec;
  laggard::bench::Options options;
  CLI::App app("Measures the codec's size and speed on one core");
  app.option_defaults()->always_capture_default();
  app.add_option("timings", options.path, "A .npy or CSV file, as for replay")->required();
  app.add_option("--wait-regions", options.replay.wait_regions, "Such as 7,32-36")->delimiter(',');
  app.add_option("--tile-ranks", options.tile_ranks)->check(CLI::Range(1, 8192));
  app.add_option("--block-steps", options.block_steps)
      ->check(CLI::Range(1U, laggard::kMaxBlockWindows));
  app.add_option("--window-ppm", options.bounds.window_ppm, "The bound, of the window's maximum");
  app.add_option_function<uint32_t>(
      "--region-ppm",
      [&](uint32_t ppm) { options.bounds.region_ppm = ppm ? std::optional(ppm) : std::nullopt; },
      "The bound, of the region's maximum; 0 for none");
  app.add_flag_callback(
      "--wavelet", [&] { options.mode = Mode::kWavelet; }, "For every tile");
  app.add_flag_callback(
      "--stepwise", [&] { options.mode = Mode::kStepwise; }, "For every tile");
  app.add_flag_callback(
      "--avx2", [] { instruction_set = std::min(best_instruction_set(), InstructionSet::kAvx2); },
      "Use nothing wider");
  app.add_option("--zstd-level", options.zstd_level);
  app.add_flag("--alone", options.alone, "Leave out ZFP and zstd");
  CLI11_PARSE(app, argc, argv);
  laggard::bench::run(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "codec_bench: %s\n", error.what());
  return 1;
}
