// Speaks for a store that cannot open its folder because the disk is full or failing: it tells
// `laggard runs` why, and is done when it is time to try again. One thread.
#pragma once

#include <string>

#include "store/context.h"

namespace laggard::store {

class StandIn : public net::Node {
 public:
  StandIn(net::Io& io, uint32_t index, const std::string& problem)
      : io_(io), until_(io.now() + kDiskRetry) {
    Report& report = *answer_.mutable_report();
    report.set_problem(problem);
    report.mutable_holdings()->set_index(index);
    for (uint32_t store = 0; store < kStores; ++store) report.mutable_holdings()->add_members();
  }

  void on_message(const net::Address& from, net::Service, std::string_view bytes) override {
    const Message message = parse(bytes).value_or(Message());
    if (message.has_report_request() || message.has_health_request()) send(io_, from, answer_);
  }
  void on_tick() override {}
  void on_stop_request() override { was_stopped_ = true; }
  bool done() const override { return was_stopped_ || io_.now() >= until_; }

  bool was_stopped() const { return was_stopped_; }

 private:
  net::Io& io_;
  const net::Time until_;
  Message answer_;
  bool was_stopped_ = false;
};

}  // namespace laggard::store
