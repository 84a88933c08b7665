#include "launch/site/launchers.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <thread>

namespace laggard::launch {
namespace {

class Revivals : public testing::Test {
 protected:
  // One tick at which a host is missed.
  void miss(size_t occasion, net::Time now, const Arguments& hosts = {"n1"},
            bool one_was_killed = false) {
    launchers_.notice(hosts, one_was_killed, now);
    launchers_.tend(hosts, false, occasion, now);
    while (!launchers_.all_have_ended()) std::this_thread::sleep_for(1ms);
  }

  int tries_ = -1;  // The first start is none.
  Launchers launchers_{[this](const Arguments&) {
                         ++tries_;
                         return HostLauncher{{"true"}};
                       },
                       {},
                       "/dev/null"};
};

TEST_F(Revivals, TakeFewOfTheStepsOfALongScriptWithADeadHost) {
  constexpr int kLaunches = 2000;
  for (int second = 0; second < 3 * kLaunches; ++second) miss(second / 3, second * 1s);
  EXPECT_GT(tries_, 30);
  EXPECT_LT(tries_, 70);
}

TEST_F(Revivals, ComeAtOnceForAKilledHostButOnlyOnce) {
  for (net::Time now = 0s; now < kRevive; now += kHostTick) {
    miss(0, now, {"n1"}, /*one_was_killed=*/true);
    EXPECT_EQ(tries_, 1);
  }
}

TEST_F(Revivals, ComeAtOnceForAFurtherKilledHost) {
  miss(0, 0s, {"n1"}, /*one_was_killed=*/true);
  miss(0, 1s, {"n2"}, /*one_was_killed=*/true);
  EXPECT_EQ(tries_, 2);
}

TEST_F(Revivals, ComeAsSoonBesideAHostThatHasLongBeenDead) {
  net::Time now = 0s;
  for (const bool is_killed : {false, true, true}) {
    for (int second = 0; second < 1000; ++second) miss(second / 3, now += 1s);
    const int before = tries_;
    miss(333, now += 1s, {"n1", "n2"}, is_killed);
    if (!is_killed) miss(333, now += kRevive, {"n1", "n2"});
    EXPECT_EQ(tries_, before + 1);
  }
}

TEST(Launchers, ReachTheHostsThatShareAPartWithADeadOne) {
  const MemoryFile log;
  Launchers launchers([](const Arguments&) { return HostLauncher{{"false"}}; }, {}, log.path());
  launchers.add_parts({{{"sh", "-c", "! grep -qx dead $0 && cat $0", HostLauncher::kHostFile},
                        {"a", "b", "c", "dead", "d", "e", "f"}}});
  for (int halving = 0; halving < 5; ++halving) {
    while (!launchers.all_have_ended()) std::this_thread::sleep_for(1ms);
    launchers.tend(std::nullopt, false, 0, 0s);
  }
  std::ifstream said(log.path());
  EXPECT_EQ(std::multiset<std::string>(std::istream_iterator<std::string>(said), {}),
            (std::multiset<std::string>{"a", "b", "c", "d", "e", "f"}));
}

}  // namespace
}  // namespace laggard::launch
