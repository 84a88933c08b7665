#include "store/log_reader.h"

#include <gtest/gtest.h>

namespace laggard::store {
namespace {

Mark mark_of(uint64_t records, bool ended) {
  Mark mark;
  mark.set_records(records);
  mark.set_bytes(100 * records);
  mark.set_ended(ended);
  return mark;
}

class Finding : public testing::Test, public net::Io {
 protected:
  net::Time now() override { return now_; }
  uint64_t random() override { return 0; }
  void send(const net::Address&, net::Service, net::Bytes message) override {
    const Ask ask = parse(*message).value().ask();
    serial_ = ask.serial();
    has_passed_on_end_ |= ask.chosen().ended();
  }
  void offload(std::function<void()>, std::function<void()>) override {}

  void answer(uint32_t store, const Mark& committed, const std::optional<Mark>& vote = {}) {
    Message message;
    Status& status = *message.mutable_status();
    status.set_serial(serial_);
    status.set_sequence(++sequence_);
    status.set_index(store);
    status.set_ready(true);
    for (uint32_t member = 0; member < kStores; ++member) status.add_members();
    *status.mutable_state()->mutable_committed() = committed;
    if (vote) *status.mutable_state()->mutable_vote()->mutable_mark() = *vote;
    reader_.on_message("", net::Service::kStore, message.SerializeAsString());
  }

  net::Time now_{};
  bool has_passed_on_end_ = false;
  uint64_t serial_ = 0;
  uint64_t sequence_ = 0;
  LogReader reader_{*this, Directory({"a", "b", "c"}), "tide"};
};

TEST_F(Finding, TakesAnEndThatOnlyTheThirdAnswerHasCommitted) {
  const Mark open = mark_of(1, false), end = mark_of(2, true);
  reader_.find_saved();
  answer(0, open);
  answer(1, open, end);
  answer(2, end);
  EXPECT_TRUE(reader_.busy());
  answer(1, end);
  EXPECT_FALSE(reader_.busy());
  EXPECT_TRUE(reader_.saved().ended());
}

// A later reader, which hears only the other two, would not find that end.
TEST_F(Finding, PassesOnAnEndForSecondsBeforeItTrustsOneStoreWithIt) {
  using namespace std::chrono_literals;
  reader_.find_saved();
  answer(0, mark_of(2, true));
  for (; now_ < 4s; now_ += 50ms) {
    reader_.on_tick();
    ASSERT_TRUE(reader_.busy()) << now_ / 1ms;
  }
  EXPECT_TRUE(has_passed_on_end_);
  reader_.on_tick();
  EXPECT_FALSE(reader_.busy());
  EXPECT_TRUE(reader_.saved().ended());
}

}  // namespace
}  // namespace laggard::store
