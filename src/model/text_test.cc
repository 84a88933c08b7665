#include "model/text.h"

#include <gtest/gtest.h>

namespace laggard {
namespace {

TEST(Text, EverySpellingOfANameCanBeReadBack) {
  const std::string letters = "\\x1b\x1b'=; \"\xff";
  std::vector<std::string> names = {""};
  for (size_t i = 0; names[i].size() < 5; ++i) {
    for (const char letter : letters) names.push_back(names[i] + letter);
  }
  for (const std::string& name : names) {
    ASSERT_EQ(unescaped(valid_utf8(name)), name);
    ASSERT_EQ(unescaped(printable(name)), name);
    ASSERT_EQ(bytes_of_csv_text(csv_text(name)), name);
  }
}

TEST(Text, OrdinaryNamesAreSpeltAsTheyAre) {
  for (const char* name : {"advect", "a\\b", "it's", "operator-", "café"}) {
    EXPECT_EQ(csv_text(name), name);
  }
}

TEST(Text, ElapsedTimeGainsHoursWhenItNeedsThem) {
  EXPECT_EQ(elapsed_text(4'250'999'999), "0:04.250");
  EXPECT_EQ(elapsed_text(43'147'031'000'000), "11:59:07.031");
}

}  // namespace
}  // namespace laggard
