#include "launch/free_name.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "model/error.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

std::string contents(const fs::path& path) {
  std::string text;
  std::ifstream(path) >> text;
  return text;
}

class FreeName : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "free-name-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    folder_ = path;
  }
  void TearDown() override { fs::remove_all(folder_); }

  fs::path write(const std::function<void()>& meanwhile) {
    return write_under_free_name(
        at("t.lag"), [](const fs::path& path) { return contents(path) == "own"; },
        [&](const fs::path& draft) {
          std::ofstream(draft) << "own";
          meanwhile();
        });
  }
  fs::path at(const char* name) const { return folder_ / name; }
  size_t files() const { return std::distance(fs::directory_iterator(folder_), {}); }

  fs::path folder_;
};

TEST_F(FreeName, TakesTheNextIfOthersAreQuicker) {
  const fs::path out = write([&] {
    for (const char* name : {"t.lag", "t.2.lag"}) std::ofstream(at(name)) << "other";
  });
  EXPECT_EQ(out, at("t.3.lag"));
  EXPECT_EQ(contents(out), "own");
  EXPECT_EQ(contents(at("t.lag")), "other");
  EXPECT_EQ(files(), 3U);
}

TEST_F(FreeName, MakesNoSecondCopyOfWhatAnotherHostHasWritten) {
  std::ofstream(at("t.lag")) << "other";
  EXPECT_EQ(write([&] { std::ofstream(at("t.2.lag")) << "own"; }), at("t.2.lag"));
  EXPECT_EQ(write([] { FAIL(); }), at("t.2.lag"));
  EXPECT_EQ(files(), 2U);
}

TEST_F(FreeName, LeavesNothingAfterAFailure) {
  EXPECT_THROW(write([] { throw Error("full"); }), Error);
  EXPECT_EQ(files(), 0U);
}

}  // namespace
}  // namespace laggard::launch
