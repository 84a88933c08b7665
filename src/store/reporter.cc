#include "store/reporter.h"

#include <algorithm>

namespace laggard::store {
namespace {

// About ten times what it takes to list one, so lists get a tenth of the thread.
constexpr net::Time kTimeForARun = std::chrono::microseconds(10);
// A store that has been idle may run ahead by so much, and a short list waits for no tick.
constexpr net::Time kMostCredit = std::chrono::milliseconds(100);
// Any more are dropped, and ask again.
constexpr size_t kMostWaiting = 4096;

}  // namespace

void Reporter::send_health(const net::Address& to) {
  Message message;
  *message.mutable_report() = owner_.health();
  send(context_.io, to, message);
}

void Reporter::on_request(const net::Address& from, const ReportRequest& request) {
  if (!request.has_listing()) return;
  const Listing& listing = request.listing();
  if (!listing.has_prefix() && listing.names_size() <= 1)
    return send(context_.io, from, page(listing));
  if (!waiting_.contains(from)) {
    if (turns_.size() >= kMostWaiting) return;
    turns_.push_back(from);
  }
  waiting_[from] = listing;
  on_tick();
}

void Reporter::on_gone(const net::Address& client) { waiting_.erase(client); }

void Reporter::on_tick() {
  for (; !turns_.empty() && context_.io.now() >= free_at_; turns_.pop_front()) {
    const auto waiter = waiting_.extract(turns_.front());
    if (!waiter) continue;
    const Message message = page(waiter.mapped());
    charge(message);
    send(context_.io, waiter.key(), message);
  }
}

void Reporter::charge(const Message& message) {
  free_at_ = std::max(free_at_, context_.io.now() - kMostCredit) +
             message.report().holdings().runs_size() * kTimeForARun;
}

// The client may ask again, to hear whether the leader has answered.
void Reporter::add(Replica& replica, Report& report) const {
  replica.doubt_leader();
  owner_.add_run(replica, *report.mutable_holdings());
}

Message Reporter::page(const Listing& listing) const {
  const size_t most = context_.options.runs_in_a_page;
  Message message;
  Report& report = *message.mutable_report() = owner_.health();
  report.set_serial(listing.serial());
  for (size_t at = 0; at < std::min<size_t>(listing.names_size(), most); ++at) {
    if (Replica* replica = replicas_.find(listing.names(at))) add(*replica, report);
  }
  if (!listing.has_prefix()) return message;
  const RunSet& all = replicas_.all();
  auto entry = listing.after() < listing.prefix() ? all.lower_bound(listing.prefix())
                                                  : all.upper_bound(listing.after());
  for (size_t listed = 0; entry != all.end() && entry->first.starts_with(listing.prefix());
       ++entry, ++listed) {
    if (listed == most) {
      report.set_more_after(std::prev(entry)->second->name());
      break;
    }
    add(*entry->second, report);
  }
  return message;
}

}  // namespace laggard::store
