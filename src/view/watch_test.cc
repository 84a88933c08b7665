#include "view/watch.h"

#include <gtest/gtest.h>

#include "support/trace_builder.h"

namespace laggard::view {
namespace {

using namespace std::chrono_literals;

TEST(Watch, TakesOnePulseForALookAndNoneWhileNobodyLooks) {
  const query::TraceBuilder builder({.ranks = 4});
  std::atomic<int> pulses = 0;
  std::atomic<int> polls = 0;
  const auto take_pulse = [&] {
    ++pulses;
    return Pulse{};
  };
  // Nothing saves the run, so each poll asks for advice.
  const auto advise = [&](bool) { return std::to_string(++polls); };
  Watch watch(builder.open(), Live{take_pulse, advise, 1ms});
  const auto wait_for_polls = [&] {
    for (const int until = polls + 5; polls < until;) std::this_thread::sleep_for(1ms);
  };
  wait_for_polls();
  EXPECT_EQ(pulses, 1);
  watch.note_a_look();
  wait_for_polls();
  EXPECT_EQ(pulses, 2);
}

}  // namespace
}  // namespace laggard::view
