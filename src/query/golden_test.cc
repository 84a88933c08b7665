// Levels and overviews reach users only through the viewer and the analysis, so
// tests/test_golden_traces.py cannot hold them.
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "format/record.h"
#include "query/block_reader.h"

namespace laggard::query {
namespace {

const std::filesystem::path kGolden = LAGGARD_SOURCE_DIR "/tests/traces/golden";

template <typename Number>
void add(std::string& bytes, std::span<const Number> numbers) {
  bytes.append(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes());
}

uint64_t digest_of_levels_and_overviews(const Trace& trace) {
  std::string bytes;
  for (size_t block = 0; block < trace.block_count(); ++block) {
    const BlockReader reader(trace, block);
    Grid levels;
    for (uint32_t tile = 0; tile < trace.tiling().tiles(); ++tile) {
      reader.decode_levels(tile, levels);
      for (size_t column = 0; column < levels.regions(); ++column)
        add<int64_t>(bytes, levels.line(0, column));
    }
    for (size_t column = 0; column < trace.regions().size(); ++column)
      add<float>(bytes, reader.overview(column).mean_ns);
    add<float>(bytes, reader.total_work_overview().mean_ns);
  }
  return format::checksum(bytes);
}

TEST(Golden, LevelsAndOverviewsReadAsTheyAlwaysHave) {
  std::map<std::string, uint64_t> digests;
  std::ifstream listed(kGolden / "levels-and-overviews.txt");
  for (std::string name; listed >> name;) listed >> digests[name];
  for (const auto& entry : std::filesystem::directory_iterator(kGolden)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() != ".lag") continue;
    EXPECT_EQ(digest_of_levels_and_overviews(Trace::open_file(path)), digests[path.filename()])
        << path;
  }
}

}  // namespace
}  // namespace laggard::query
