#include "net/names.h"

#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <thread>

namespace laggard::net {
namespace {

std::atomic<bool> server_answers;
std::atomic<int> slow_look_ups;

Names::Answer look_up(const std::string& host) {
  if (host == "slow") {
    ++slow_look_ups;
    server_answers.wait(false);
  }
  return {{boost::asio::ip::make_address("127.0.0.7")}, {}};
}

class NamesTest : public testing::Test {
 protected:
  NamesTest() {
    server_answers = false;
    slow_look_ups = 0;
  }
  ~NamesTest() override { answer(); }

  static void answer() {
    server_answers = true;
    server_answers.notify_all();
  }
  void find(const std::string& host) {
    names_.find(host, [this, host](const Names::Answer&) { ++found_[host]; });
  }
  void await(const std::string& host) {
    while (found_[host] == 0) context_.run_one();
  }

  boost::asio::io_context context_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> never_idle_{
      context_.get_executor()};
  Names names_{context_, look_up};
  std::map<std::string, int> found_;
};

TEST_F(NamesTest, ASlowNameHoldsUpNoOtherAndIsAskedForOnce) {
  for (int dials = 0; dials < 5; ++dials) find("slow");
  find("quick");
  await("quick");
  EXPECT_EQ(found_["slow"], 0);
  answer();
  await("slow");
  EXPECT_EQ(found_["slow"], 5);
  EXPECT_EQ(slow_look_ups, 1);
}

TEST_F(NamesTest, TheLastKnownAddressWaitsForNoLookUp) {
  answer();
  find("slow");
  await("slow");
  server_answers = false;
  find("slow");
  EXPECT_EQ(found_["slow"], 2);
}

}  // namespace
}  // namespace laggard::net
