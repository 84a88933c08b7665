#include "segment/spill.h"

#include <gtest/gtest.h>

#include <vector>

#include "model/error.h"
#include "segment/seal.h"

namespace laggard::segment {
namespace {

std::string segment_of(char host) {
  Origin origin;
  origin.set_host(std::string(5000, host));
  return Sealer(origin).seal();
}

TEST(Spill, KeepsEverySegmentWithinItsMemoryWhileOthersComeAndGo) {
  const uint64_t most_bytes = 3 * segment_of('a').size();
  Spill spill(most_bytes);
  std::vector<Segment::Shared> held;
  for (char host = 'a'; host <= 'z'; ++host) {
    held.push_back(spill.hold(segment_of(host)));
    EXPECT_LE(spill.bytes_in_memory(), most_bytes);
  }
  for (size_t place = 0; place < held.size(); place += 2) held[place].reset();
  for (size_t place = 1; place < held.size(); place += 2)
    EXPECT_EQ(held[place]->bytes(), segment_of(static_cast<char>('a' + place)));
  held.clear();
  EXPECT_EQ(spill.bytes_in_memory(), 0);
}

TEST(Spill, RefusesWhatIsNoSegment) {
  Spill spill(0);
  EXPECT_THROW(spill.hold(std::string(100, 'x')), Error);
  EXPECT_EQ(spill.bytes_in_memory(), 0);
}

}  // namespace
}  // namespace laggard::segment
