// Writes the rows that each host of a simulated job would keep if none had been saved, so that
// salvage can be measured at any size:
//
//     make_kept_rows rows --ranks 98304 --hosts 12288 --steps 128
//     /usr/bin/time -v laggard close tide --rows rows --out tide.lag
//     laggard simulate --pattern tidewater --ranks 98304 --hosts 12288 --steps 128 --check tide.lag
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "model/packed_regions.h"
#include "salvage/loose_ring.h"
#include "segment/seal.h"
#include "simulate/pattern.h"

namespace laggard {
namespace {

constexpr int64_t kOpenedUnixNs = 1'800'000'000'000'000'000;
constexpr int64_t kStepNs = 1'000'000'000;
constexpr uint32_t kRingRows = 4096;

// Regions past the pattern's own repeat its values.
std::vector<Region> regions_of(const Source& source, size_t count) {
  std::vector<Region> regions = source.regions();
  for (size_t place = regions.size(); place < count; ++place) {
    regions.push_back(regions[place % source.regions().size()]);
    regions.back().name += std::to_string(place);
  }
  return regions;
}

std::string segment_of(const Source& source, const std::vector<Region>& regions, RankRange ranks,
                       const std::string& host) {
  std::vector<salvage::LooseRing> rings(ranks.count);
  const size_t own_regions = source.regions().size();
  std::vector<int64_t> rows(ranks.count * own_regions);
  for (uint64_t step = 0; step < source.steps(); ++step) {
    source.read(step, ranks, rows);
    for (size_t place = 0; place < rings.size(); ++place) {
      LoosePiece& piece = rings[place].contents.pieces.emplace_back();
      piece.step = step;
      piece.label = static_cast<int64_t>(step);
      piece.end_unix_ns = kOpenedUnixNs + (piece.label + 1) * kStepNs;
      piece.begins_step = piece.ends_step = true;
      for (size_t region = 0; region < regions.size(); ++region)
        piece.ns.push_back(rows[place * own_regions + region % own_regions]);
    }
  }
  segment::Origin origin;
  origin.set_host(host);
  origin.add_settings("--budget=100000000000");
  origin.add_settings("--expected-steps=" + std::to_string(source.steps()));
  segment::Sealer sealer(origin);
  for (uint32_t rank = ranks.first; salvage::LooseRing & ring : rings) {
    ring.facts.rank = rank++;
    ring.facts.ranks = source.ranks();
    ring.facts.state = ProcessState::kFinished;
    ring.facts.ending.emplace();
    ring.facts.capacity_rows = kRingRows;
    ring.facts.opened_unix_ns = kOpenedUnixNs;
    ring.regions = pack_regions(regions);
    ring.contents.own_steps = source.steps();
    sealer.add(ring);
  }
  return sealer.seal();
}

}  // namespace
}  // namespace laggard

int main(int argc, char** argv) try {
  std::filesystem::path folder;
  uint32_t ranks = 1024, hosts = 128, steps = 128, regions = 0, seed = 1;
  CLI::App app("Writes kept rows of the pattern tidewater");
  app.add_option("FOLDER", folder)->required();
  app.add_option("--ranks", ranks);
  app.add_option("--hosts", hosts);
  app.add_option("--steps", steps);
  app.add_option("--regions", regions, "If more than the pattern's");
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  const laggard::simulate::HostLayout layout(ranks, hosts, /*uneven=*/false);
  const auto pattern = laggard::simulate::make_pattern("tidewater", layout, steps, seed);
  const auto all_regions = laggard::regions_of(*pattern, regions);
  std::filesystem::create_directories(folder);
  tbb::parallel_for(0U, hosts, [&](uint32_t host) {
    const std::string name = "n" + std::to_string(host);
    std::ofstream(folder / name) << laggard::segment_of(*pattern, all_regions,
                                                        layout.ranks_of(host), name);
  });
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
