#include "tree/link_gauge.h"

#include <gtest/gtest.h>

#include <string>

#include "tree/root/failure_timeout.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;

class Gauging : public testing::Test, public net::Io {
 protected:
  Gauging() {
    cluster_.stores = {"store:1"};
    cluster_.aggregators = {"aggregator:1"};
    wire::LinkQuestion question;
    question.set_id(1);
    question.set_ample_rate(1 << 20);
    gauge_.hear(question);
    gauge_.on_tick();
  }

  net::Time now() override { return now_; }
  uint64_t random() override { return 0; }
  void send(const net::Address&, net::Service, net::Bytes echo) override { echo_ = *echo; }
  net::Time sending_at(const net::Address&) override { return sending_at_; }
  void offload(std::function<void()>, std::function<void()>) override {}

  bool is_full_if_echo_takes(net::Time time) {
    now_ += time;
    return gauge_.on_echo("store:1", std::string(echo_));
  }

  bool is_full_when_try_ends() {
    now_ = gauge_.idle_until();
    return gauge_.on_tick();
  }

  net::Time now_ = 1h;
  net::Time sending_at_ = net::kAtOnce;
  std::string echo_;
  net::Cluster cluster_;
  LinkGauge gauge_{*this, cluster_, 0};
};

TEST_F(Gauging, GrowsAnEchoOnlyWhileTheStoresAnswersCanPassIt) {
  const size_t first = echo_.size();
  is_full_if_echo_takes(10ms);
  EXPECT_EQ(echo_.size(), 2 * first);
  is_full_if_echo_takes(600ms);
  EXPECT_EQ(echo_.size(), 2 * first);
}

TEST_F(Gauging, FindsALinkFullAfterTwoLateEchoesInARow) {
  EXPECT_FALSE(is_full_if_echo_takes(kLate));
  EXPECT_FALSE(is_full_if_echo_takes(10ms));
  EXPECT_FALSE(is_full_if_echo_takes(kLate));
  EXPECT_TRUE(is_full_if_echo_takes(kLate));
}

TEST_F(Gauging, FindsALinkFullIfAnEchoWaitsBehindBytesThatMove) {
  sending_at_ = now_ + 1s;
  EXPECT_TRUE(is_full_when_try_ends());
}

TEST_F(Gauging, TakesNoCutForAFullLink) { EXPECT_FALSE(is_full_when_try_ends()); }

TEST_F(Gauging, TakesNoPauseForAFullLink) {
  gauge_.discount_pause();
  EXPECT_FALSE(is_full_if_echo_takes(kLate));
  EXPECT_FALSE(is_full_if_echo_takes(kLate));
  sending_at_ = now_ + 1s;
  EXPECT_FALSE(is_full_when_try_ends());
}

TEST(FailureTimeout, OutlastsTheSilencesOfAFullLinkForAWhile) {
  FailureTimeout timeout;
  timeout.note_full_link(1h);
  EXPECT_GT(timeout.at(1h + 20s), 4s);
  EXPECT_EQ(timeout.at(1h + 5min), kFailure);
}

}  // namespace
}  // namespace laggard::tree
