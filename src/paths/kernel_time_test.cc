#include "paths/kernel_time.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

bool is_in_work(double before_ns, double in_kernel_ns, double running_ns, double in_calls_ns) {
  KernelTime time(before_ns);
  time.note(in_kernel_ns, running_ns, in_calls_ns);
  return time.is_in_work();
}

TEST(KernelTime, CountsNeitherTheStartNorCallsNorASmallShareAsWork) {
  EXPECT_TRUE(is_in_work(0, 1e9, 2e9, 0.1e9));
  EXPECT_FALSE(is_in_work(0.9e9, 1e9, 2e9, 0));
  EXPECT_FALSE(is_in_work(0, 1e9, 2e9, 0.9e9));
  EXPECT_FALSE(is_in_work(0, 1e9, 100e9, 0));
}

TEST(KernelTime, IsReadSeldomInALongRun) {
  KernelTime time(0);
  int readings = 0;
  for (int64_t look = 0; look < 43'200 * 4; ++look) {
    const double running_ns = static_cast<double>(look) * 0.25e9;
    if (!time.wants_reading(running_ns)) continue;
    time.note(0, running_ns, 0);
    ++readings;
  }
  EXPECT_GT(readings, 10);
  EXPECT_LT(readings, 100);
}

// These are the samples of a rank that spent half of 7 s in read(), on a host with few free cores.
TEST(KernelTime, MakesFewSamplesEnoughToShowWhereItWas) {
  const Evidence reading{.expected = 27.8, .running = all_in(nullptr, 13.3)};
  EXPECT_FALSE(reading.has_run_unseen(/*works_in_kernel=*/false));
  EXPECT_TRUE(reading.has_run_unseen(/*works_in_kernel=*/true));
  const Evidence computing{.expected = 26.1, .running = all_in(nullptr, 24)};
  EXPECT_FALSE(computing.has_run_unseen(/*works_in_kernel=*/true));
}

}  // namespace
}  // namespace laggard::paths
