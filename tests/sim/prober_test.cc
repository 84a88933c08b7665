#include "launch/protocol/prober.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace laggard::sim {
namespace {

TEST(Prober, TakesARetiredStoreForASilentOne) {
  World world(1, false);
  Machine& host = world.add("host", 1s, nullptr);
  launch::wire::Launch launch;
  store::Message answer;
  for (const char* address : {"first", "second", "third"}) {
    launch.mutable_assignment()->add_stores()->set_address(address);
    launch.mutable_assignment()->add_replacements();
    answer.mutable_status()->add_members()->set_address(address);
  }
  world.on_send = [&](net::Service, const std::string& bytes) {
    const auto question = store::parse(bytes);
    if (question->has_ask()) answer.mutable_status()->set_serial(question->ask().serial());
  };
  launch::Prober prober(host, launch);
  const auto silence_after_answer = [&] {
    prober.probe(false);
    host.jump_clock(1s);
    prober.on_message("first", net::Service::kStore, answer.SerializeAsString());
    return prober.silence_of("first");
  };
  EXPECT_EQ(silence_after_answer(), 0s);
  store::Message of_peer = answer;
  of_peer.mutable_status()->set_index(1);
  of_peer.mutable_status()->mutable_members(0)->set_address("another");
  of_peer.mutable_status()->mutable_members(0)->set_generation(1);
  prober.on_message("second", net::Service::kStore, of_peer.SerializeAsString());
  EXPECT_EQ(silence_after_answer(), 1s);
}

// A root is told to end only once it has heard all ranks for a while. Else it would give up the
// rows of a host that is only cut off.
class HeardAll : public testing::Test {
 protected:
  HeardAll() {
    launch_.set_run("run");
    for (const char* address : {"first", "second", "third"}) {
      launch_.mutable_assignment()->add_stores()->set_address(address);
      launch_.mutable_assignment()->add_replacements();
    }
    launch_.mutable_assignment()->add_aggregators()->set_address("root");
    answer_.set_run(launch_.run());
    answer_.mutable_plan()->set_epoch(1);
    answer_.mutable_status();
    prober_.emplace(host_, launch_);
    after_answer();
  }

  Time after_answer() {
    prober_->probe(false);
    host_.jump_clock(1s);
    prober_->on_message("root", net::Service::kTree, answer_.SerializeAsString());
    return prober_->heard_all_for();
  }

  World world_{1, false};
  Machine& host_ = world_.add("host", 1s, nullptr);
  launch::wire::Launch launch_;
  tree::wire::Message answer_;
  std::optional<launch::Prober> prober_;
};

TEST_F(HeardAll, CountsAnewForANewRootWhichMissesNobodyAtFirst) {
  EXPECT_EQ(after_answer(), 1s);
  answer_.mutable_plan()->set_epoch(2);
  EXPECT_EQ(after_answer(), 0s);
  EXPECT_EQ(after_answer(), 1s);
}

TEST_F(HeardAll, DoesNotCountARestInWhichTheRootMissesNobody) {
  EXPECT_EQ(after_answer(), 1s);
  answer_.mutable_status()->set_is_stale(true);
  EXPECT_EQ(after_answer(), 0s);
}

TEST_F(HeardAll, IsFoundOutByRousingTheRootOnceTheRunIsEnding) {
  std::vector<bool> rouses;
  world_.on_send = [&](net::Service service, const std::string& bytes) {
    if (const auto message = tree::open_message(service, bytes, launch_.run()))
      rouses.push_back(message->ask().rouses());
  };
  after_answer();
  launch_.mutable_assignment()->set_ending(true);
  after_answer();
  EXPECT_EQ(rouses, (std::vector{false, true}));
}

}  // namespace
}  // namespace laggard::sim
