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

}  // namespace
}  // namespace laggard::sim
