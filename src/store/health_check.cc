#include "store/health_check.h"

#include <algorithm>
#include <utility>

namespace laggard::store {
namespace {

// Before a question is repeated. It doubles, up to the patience.
constexpr net::Time kFirstAskPause = std::chrono::milliseconds(200);
constexpr net::Time kAskAfterDoubt = std::chrono::milliseconds(40);
// No more would fit in a page.
constexpr int kMostNames = 1000;

}  // namespace

HealthCheck::HealthCheck(net::Io& io, const std::vector<net::Address>& stores, Look look,
                         Runs wanted)
    : io_(io), directory_(stores), look_(look), wanted_(std::move(wanted)) {
  for (uint32_t store = 0; store < kStores; ++store) begin(store);
}

void HealthCheck::begin(uint32_t store) {
  exchanges_[store] = {};
  exchanges_[store].heard_at = io_.now();
  Listing first;
  if (!wanted_.name.empty()) first.add_names(wanted_.name);
  if (wanted_.prefix) first.set_prefix(*wanted_.prefix);
  put(store, std::move(first), {});
}

void HealthCheck::put(uint32_t store, Listing question, net::Time delay) {
  Exchange& exchange = exchanges_[store];
  question.set_serial(io_.random());
  exchange.question = std::move(question);
  exchange.ask_at = io_.now() + delay;
  exchange.ask_pause = kFirstAskPause;
  ask_if_due(store);
}

void HealthCheck::ask_if_due(uint32_t store) {
  Exchange& exchange = exchanges_[store];
  const net::Time now = io_.now();
  const net::Time arriving_at = io_.receiving_at(directory_.address(store));
  const bool is_arriving = arriving_at > exchange.heard_at && arriving_at >= now - kPatience;
  if (!exchange.question || now < exchange.ask_at || is_arriving) return;
  exchange.ask_at = now + exchange.ask_pause;
  exchange.ask_pause = std::min(2 * exchange.ask_pause, kPatience);
  Message message;
  *message.mutable_report_request()->mutable_listing() = *exchange.question;
  send(io_, directory_.address(store), message);
}

void HealthCheck::on_tick() {
  for (uint32_t store = 0; store < kStores; ++store) ask_if_due(store);
}

void HealthCheck::on_message(const net::Address&, net::Service, std::string_view bytes) {
  std::optional<Message> message = parse(bytes);
  if (!message || !message->has_report()) return;
  Report& report = *message->mutable_report();
  const uint32_t sender = report.holdings().index();
  if (!is_well_formed(sender, report.holdings().members())) return;
  const Directory before = directory_;
  directory_.learn(report.holdings().members());
  for (uint32_t store = 0; store < kStores; ++store) {
    if (directory_.address(store) != before.address(store)) begin(store);
  }
  Exchange& exchange = exchanges_[sender];
  if (!exchange.question || (report.has_serial() && report.serial() != exchange.question->serial()))
    return;
  exchange.heard_at = io_.now();
  take(report, exchange.answer);
  if (!report.more_after().empty()) {
    Listing next;
    next.set_prefix(exchange.question->prefix());
    next.set_after(report.more_after());
    return put(sender, std::move(next), {});
  }
  exchange.question.reset();
  if (!exchange.listed_at) exchange.listed_at = io_.now();
  if (look_ == Look::kThorough && io_.now() < *exchange.listed_at + kDoubtTime + kPatience)
    ask_after_doubted_leaders(sender);
}

bool HealthCheck::is_wanted(const std::string& run) const {
  return is_run_name(run) &&
         (run == wanted_.name || (wanted_.prefix && run.starts_with(*wanted_.prefix)));
}

void HealthCheck::take(Report& report, Answer& answer) const {
  for (RunEntry& entry : *report.mutable_holdings()->mutable_runs()) {
    if (is_wanted(entry.name())) answer.runs[entry.name()].Swap(&entry);
  }
  report.mutable_holdings()->clear_runs();
  answer.report = report;
}

void HealthCheck::ask_after_doubted_leaders(uint32_t store) {
  Listing doubted;
  for (const auto& [name, entry] : exchanges_[store].answer.runs) {
    if (entry.doubted() && doubted.names_size() < kMostNames) doubted.add_names(name);
  }
  if (!doubted.names().empty()) put(store, std::move(doubted), kAskAfterDoubt);
}

bool HealthCheck::done() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    const Exchange& exchange = exchanges_[store];
    const net::Time since =
        std::max(exchange.heard_at, io_.receiving_at(directory_.address(store)));
    if (exchange.question && io_.now() < since + kPatience) return false;
  }
  return true;
}

const HealthCheck::Answer* HealthCheck::answer(uint32_t store) const {
  const Exchange& exchange = exchanges_[store];
  const bool is_current =
      exchange.listed_at && exchange.answer.report.holdings().members(store).generation() ==
                                directory_.member(store).generation();
  return is_current ? &exchange.answer : nullptr;
}

}  // namespace laggard::store
