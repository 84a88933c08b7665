#include "view/cache.h"

#include <gtest/gtest.h>

namespace laggard::view {
namespace {

struct Blob {
  size_t size = 0;

  size_t bytes() const { return size; }
};

TEST(Cache, DropsTheLeastRecentlyUsed) {
  Cache<int, Blob> cache(10'000);
  cache.insert(1, {4000});
  cache.insert(2, {4000});
  cache.find(1);
  cache.insert(3, {4000});
  EXPECT_TRUE(cache.find(1));
  EXPECT_FALSE(cache.find(2));
  EXPECT_TRUE(cache.find(3));
}

TEST(Cache, CountsAReplacedValueNoLonger) {
  Cache<int, Blob> cache(10'000);
  cache.insert(1, {4000});
  cache.insert(2, {4000});
  cache.insert(2, {5000});
  EXPECT_TRUE(cache.find(1));
  EXPECT_EQ(cache.find(2)->size, 5000);
}

TEST(Cache, HandsBackAValueTooLargeToKeep) {
  Cache<int, Blob> cache(10'000);
  EXPECT_EQ(cache.insert(1, {11'000})->size, 11'000);
  EXPECT_FALSE(cache.find(1));
}

}  // namespace
}  // namespace laggard::view
