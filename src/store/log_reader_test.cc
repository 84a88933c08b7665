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
  net::Time now() override { return {}; }
  uint64_t random() override { return 0; }
  void send(const net::Address&, net::Service, net::Bytes message) override {
    serial_ = parse(*message).value().ask().serial();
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

}  // namespace
}  // namespace laggard::store
