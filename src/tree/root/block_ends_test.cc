#include "tree/root/block_ends.h"

#include <gtest/gtest.h>

#include "format/process_facts.h"

namespace laggard::tree {
namespace {

std::vector<Tail> counts_saved_within(uint64_t budget_bytes, const Tail& count) {
  format::Header header;
  header.set_ranks(1);
  header.set_budget_bytes(budget_bytes);
  wire::Census census;
  *census.mutable_ends()->mutable_endings() = format::to_message(Endings{.tail_counts = {count}});
  format::Manifest manifest;
  note_last_ends(header, census, {}, manifest);
  return format::from_message(manifest.end().endings(), 1).tail_counts;
}

TEST(BlockEnds, MarkTheCountsOfATailThatTheBudgetHasNoRoomFor) {
  const Tail count{std::string(200, 'c'), false, 7, {{0, 7}}};
  EXPECT_EQ(counts_saved_within(1000, count), std::vector{count});
  EXPECT_EQ(counts_saved_within(300, count), std::vector<Tail>(1));
}

}  // namespace
}  // namespace laggard::tree
