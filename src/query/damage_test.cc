#include <fcntl.h>
#include <gmock/gmock.h>

#include <cstring>
#include <map>

#include "format/file.h"
#include "format/file_log.h"
#include "model/error.h"
#include "query/block_reader.h"
#include "query/verify.h"
#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::string build(uint64_t seed) {
  TraceBuilder builder({.ranks = 24, .tile_ranks = 16});
  for (int block = 0; block < 3; ++block) {
    builder.add_steps(testing::work_regions({"a", "b"}), testing::uneven_grid(2, 2, 24, seed++));
  }
  return builder.end().bytes();
}

Trace open(std::string bytes) {
  return Trace(format::open_memory_log(std::make_shared<std::string>(std::move(bytes))));
}

// The tiles of each block that can be read in full, by its first step.
std::map<uint64_t, std::vector<Grid>> readable_blocks(const Trace& trace) {
  std::map<uint64_t, std::vector<Grid>> blocks;
  for (size_t block = 0; block < trace.block_count(); ++block) {
    try {
      const BlockReader reader(trace, block);
      std::vector<Grid> tiles(trace.tiling().tiles());
      for (uint32_t tile = 0; tile < tiles.size(); ++tile) reader.decode_tile(tile, tiles[tile]);
      blocks[reader.block().steps().first] = tiles;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("cannot read steps"));
    }
  }
  return blocks;
}

class Damage : public ::testing::Test {
 protected:
  Damage() {
    for (size_t at = 0; at < intact_.size(); at += header_at(at).record_bytes())
      starts_.push_back(at);
  }

  format::RecordHeader header_at(size_t at) const {
    return format::read_header(std::string_view(intact_).substr(at))
        .value_or(format::RecordHeader{});
  }

  void expect_named_and_right(const std::string& bytes, size_t least_blocks) const {
    const Trace trace = open(bytes);
    EXPECT_FALSE(find_damage(trace, Thoroughness::kChecksums).empty());
    const auto blocks = readable_blocks(trace);
    EXPECT_GE(blocks.size(), least_blocks);
    for (const auto& [step, tiles] : blocks) EXPECT_EQ(tiles, truth_.at(step));
  }

  const std::string intact_ = build(1);
  const std::map<uint64_t, std::vector<Grid>> truth_ = readable_blocks(open(intact_));
  std::vector<size_t> starts_;  // Of the header, three blocks and the end.
};

TEST_F(Damage, NoneIsFoundInAnIntactTrace) {
  EXPECT_THAT(find_damage(open(intact_), Thoroughness::kDecode), ::testing::IsEmpty());
  EXPECT_EQ(truth_.size(), 3);
}

TEST_F(Damage, AnyFlippedByteCostsAtMostItsOwnBlock) {
  for (size_t at = 0; at < intact_.size() && !HasFailure(); ++at) {
    SCOPED_TRACE(at);
    std::string bytes = intact_;
    bytes[at] = static_cast<char>(bytes[at] ^ (1 + at % 255));
    expect_named_and_right(bytes, at < starts_[1] || at >= starts_[4] ? 3 : 2);
  }
}

TEST_F(Damage, AnyLostOrAddedByteCostsAtMostItsOwnBlock) {
  for (size_t at = 0; at < intact_.size() && !HasFailure(); ++at) {
    SCOPED_TRACE(at);
    expect_named_and_right(std::string(intact_).erase(at, 1), 2);
    expect_named_and_right(std::string(intact_).insert(at, 1, '?'), 2);
  }
}

TEST_F(Damage, ALostStartCostsOnlyTheBlocksInIt) {
  for (size_t lost = 1; lost <= starts_[3] && !HasFailure(); ++lost) {
    SCOPED_TRACE(lost);
    const size_t blocks = std::ranges::count_if(starts_, [&](size_t at) { return at >= lost; }) - 1;
    expect_named_and_right(std::string(lost, '?') + intact_.substr(lost), blocks);
    expect_named_and_right(intact_.substr(lost), blocks);
  }
}

// Format 1 has no copies of its header.
class DamagedFormat1 : public ::testing::Test {
 protected:
  // Returns the run's name as it is then read.
  std::string expect_whole(const std::string& bytes) const {
    const Trace trace = open(bytes);
    EXPECT_FALSE(trace.damage().empty());
    EXPECT_EQ(readable_blocks(trace), truth_);
    return trace.header().run();
  }

  std::string overwritten(size_t at, size_t count) const {
    return std::string(intact_).replace(at, count, count, '\xAA');
  }

  const format::File file_{LAGGARD_SOURCE_DIR "/tests/traces/golden/small.lag", O_RDONLY};
  const std::string intact_ = file_.read(0, file_.size());
  const std::map<uint64_t, std::vector<Grid>> truth_ = readable_blocks(open(intact_));
  const std::string run_ = open(intact_).header().run();
  const size_t name_at_ = intact_.find(run_);
  const size_t second_at_ = intact_.find(format::kRecordMagic, 1);
};

TEST_F(DamagedFormat1, AnyDamageToTheFirstHeaderOrTheUsualSettingsIsUndone) {
  EXPECT_EQ(expect_whole(overwritten(0, sizeof(format::RecordHeader))), run_);
  EXPECT_EQ(expect_whole(intact_.substr(9)), run_);
  const size_t settings_at = name_at_ + run_.size();
  EXPECT_EQ(expect_whole(overwritten(settings_at, second_at_ - settings_at)), run_);
}

TEST_F(DamagedFormat1, TwoChangedBytesAreFound) {
  std::string bytes = overwritten(sizeof(format::RecordHeader), 1);
  bytes[name_at_ + 2] = '!';
  EXPECT_EQ(expect_whole(bytes), run_);
}

TEST_F(DamagedFormat1, ALostNameCostsOnlyTheName) {
  EXPECT_EQ(expect_whole(overwritten(0, name_at_ + run_.size())), "unknown");
}

TEST_F(DamagedFormat1, NothingIsGuessedWithoutProof) {
  EXPECT_THAT([&] { open(overwritten(0, second_at_)); },
              ThrowsMessage<Error>(HasSubstr("first record")));
}

TEST_F(Damage, ACutKeepsEveryBlockBeforeIt) {
  for (size_t size = 0; size < intact_.size() && !HasFailure(); ++size) {
    SCOPED_TRACE(size);
    const size_t whole_records = std::ranges::upper_bound(starts_, size) - starts_.begin() - 1;
    if (whole_records == 0) {
      EXPECT_THROW(open(intact_.substr(0, size)), Error);
    } else {
      expect_named_and_right(intact_.substr(0, size), whole_records - 1);
    }
  }
}

TEST_F(Damage, LostStepsReadAsAGapThatSaysSo) {
  std::string bytes = intact_;
  std::fill_n(&bytes[starts_[2]], 100, '\0');
  const Trace trace = open(bytes);
  const Window& lost = trace.windows({2, 1}).front();
  EXPECT_EQ(lost.steps, (StepRange{2, 2}));
  EXPECT_EQ(lost.gap->reason(), "damaged");
  EXPECT_TRUE(trace.ended());
}

TEST_F(Damage, AnotherRunsRecordsAreNotTakenIn) {
  const std::string other = build(9);
  size_t third = 0;
  for (int record = 0; record < 2; ++record) {
    third +=
        format::read_header(other.substr(third)).value_or(format::RecordHeader{}).record_bytes();
  }
  expect_named_and_right(intact_.substr(0, starts_[2]) + other.substr(third), 1);
  expect_named_and_right(intact_ + other, 3);
}

TEST_F(Damage, AnUnknownVersionIsRefusedByName) {
  format::RecordHeader header = header_at(0);
  header.version = format::kFormatVersion + 1;
  header.self = format::checksum(
      {reinterpret_cast<const char*>(&header), offsetof(format::RecordHeader, self)});
  std::string bytes = intact_;
  std::memcpy(bytes.data(), &header, sizeof header);
  EXPECT_THAT([&] { open(bytes); }, ThrowsMessage<Error>(HasSubstr("format version 6")));
}

}  // namespace
}  // namespace laggard::query
