#include "store/fetcher.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace laggard::store {
namespace {

using namespace std::chrono_literals;

class Fetching : public testing::Test, public net::Io {
 protected:
  net::Time now() override { return now_; }
  uint64_t random() override { return ++draws_; }
  void send(const net::Address& to, net::Service, net::Bytes message) override {
    asked_.emplace_back(to, parse(*message).value().read().id());
    if (to != working_) return;
    Data word;
    word.set_id(asked_.back().second);
    word.set_working(true);
    words_.push_back(word);
  }
  net::Time receiving_at(const net::Address& peer) override {
    return peer == sending_ ? now_ : net::kAtOnce;
  }
  void offload(std::function<void()>, std::function<void()>) override {}

  void fetch() {
    fetcher_.prefer(0);
    fetcher_.fetch(read_request("tide", Read::RANGE, 0, 5), [](std::string&) { return true; });
  }

  void wait(net::Time time) {
    for (const net::Time until = now_ + time; now_ < until; now_ += 20ms) {
      for (Data& word : std::exchange(words_, {})) fetcher_.on_data(working_, word);
      fetcher_.on_tick();
    }
  }

  // Whether the answer to the very first request is taken.
  bool takes_first_answer() {
    Data data;
    data.set_id(asked_.front().second);
    data.set_data("bytes");
    data.set_total(5);
    fetcher_.on_data("a", data);
    return fetcher_.result() == Fetcher::Result::kAccepted;
  }

  net::Time now_ = 1h;
  uint64_t draws_ = 0;
  std::vector<std::pair<net::Address, uint64_t>> asked_;
  std::vector<Data> words_;
  net::Address sending_, working_;
  Directory directory_{{"a", "b", "c"}};
  Fetcher fetcher_{*this, directory_};
};

TEST_F(Fetching, AsksEachStoreOnlyOnceWhileAnAnswerIsArriving) {
  sending_ = directory_.address(0);
  fetch();
  wait(1min);
  EXPECT_EQ(asked_.size(), kStores);
  EXPECT_TRUE(takes_first_answer());
  asked_.clear();
  fetch();
  wait(1min);
  EXPECT_EQ(asked_.size(), 1U);
}

TEST_F(Fetching, TurnsToAnotherStoreIfATransferStops) {
  sending_ = directory_.address(0);
  fetch();
  wait(500ms);
  sending_.clear();
  wait(1100ms);
  EXPECT_EQ(asked_.at(1).first, "b");
}

TEST_F(Fetching, WaitsForAStoreThatWaitsForItsDisk) {
  working_ = directory_.address(0);
  fetch();
  wait(1min);
  EXPECT_TRUE(takes_first_answer());
}

TEST_F(Fetching, GivesUpOnSilenceButUsesALateAnswerInTheNextRound) {
  fetch();
  wait(3s);
  EXPECT_FALSE(fetcher_.busy());
  fetch();
  EXPECT_TRUE(takes_first_answer());
}

}  // namespace
}  // namespace laggard::store
