#include <algorithm>
#include <array>
#include <map>

#include "model/text.h"
#include "store/client.h"
#include "store/session.h"

namespace laggard::store {
namespace {

constexpr net::Time kPatience = std::chrono::seconds(1);
// A report of many runs takes a while over a slow link.
constexpr net::Time kLongestCheck = std::chrono::minutes(1);
constexpr net::Time kAskInterval = std::chrono::milliseconds(200);
constexpr net::Time kAskAfterDoubt = std::chrono::milliseconds(40);

class HealthCheck : public net::Node {
 public:
  HealthCheck(net::Io& io, const std::vector<net::Address>& stores, Look look)
      : io_(io), directory_(stores), look_(look), began_at_(io.now()) {}

  void on_message(const net::Address&, net::Service, std::string_view bytes) override {
    const std::optional<Message> message = parse(bytes);
    if (!message || !message->has_report()) return;
    const Gossip& holdings = message->report().holdings();
    if (!is_well_formed(holdings.index(), holdings.members())) return;
    const Directory before = directory_;
    directory_.learn(holdings.members());
    // At once, or the others would seem to be behind it.
    for (uint32_t store = 0; store < kStores; ++store) {
      if (directory_.address(store) != before.address(store)) ask(store);
    }
    reports_[holdings.index()] = message->report();
    if (awaits_root(holdings.index())) ask_at_ = std::min(ask_at_, io_.now() + kAskAfterDoubt);
  }

  void on_tick() override {
    if (io_.now() < ask_at_) return;
    ask_at_ = io_.now() + kAskInterval;
    for (uint32_t store = 0; store < kStores; ++store) {
      const bool is_arriving = io_.receiving_at(directory_.address(store)) >= io_.now() - kPatience;
      if ((!report(store) || awaits_root(store)) && !is_arriving) ask(store);
    }
  }

  bool done() const override {
    for (uint32_t store = 0; store < kStores; ++store) {
      if (report(store) && !awaits_root(store)) continue;
      const net::Time since = std::max(began_at_ + (report(store) ? kDoubtTime : net::Time()),
                                       io_.receiving_at(directory_.address(store)));
      if (io_.now() < since + kPatience) return false;
    }
    return true;
  }

  // Null if the store has not answered, or only one that has been replaced since.
  const Report* report(uint32_t store) const {
    const std::optional<Report>& report = reports_[store];
    const bool current = report && report->holdings().members(store).generation() ==
                                       directory_.member(store).generation();
    return current ? &*report : nullptr;
  }

  const Directory& directory() const { return directory_; }

 private:
  void ask(uint32_t store) {
    Message message;
    message.mutable_report_request();
    send(io_, directory_.address(store), message);
  }

  bool awaits_root(uint32_t store) const {
    return look_ == Look::kThorough && report(store) &&
           io_.now() < began_at_ + kDoubtTime + kPatience &&
           std::ranges::any_of(report(store)->holdings().runs(), &RunEntry::doubted);
  }

  net::Io& io_;
  Directory directory_;
  const Look look_;
  const net::Time began_at_;
  net::Time ask_at_{};
  std::array<std::optional<Report>, kStores> reports_;
};

// Adds the report's runs to `runs`, and returns how many records it holds.
uint64_t tally(const Report& report, StoreHealth& health, std::map<std::string, RunListing>& runs) {
  health.state = report.serving() ? StoreHealth::State::kServing : StoreHealth::State::kRecovering;
  health.problem = printable(report.problem());
  health.cannot_write = report.cannot_write();
  health.is_held_up = report.is_held_up();
  health.serves_other_runs = report.serves_other_runs();
  health.damaged_records = report.damaged_records();
  health.repaired_records = report.repaired_records();
  uint64_t records = 0;
  for (const RunEntry& entry : report.holdings().runs()) {
    const Mark& mark = entry.state().committed();
    if (!is_run_name(entry.name()) || mark.records() == 0 ||
        entry.standing() == RunEntry::DISPUTED) {
      continue;
    }
    RunListing& run = runs[entry.name()];
    run.name = entry.name();
    run.records = std::max(run.records, mark.records());
    run.bytes = std::max(run.bytes, mark.bytes());
    run.bytes_on_all_stores += mark.bytes();
    run.ended |= mark.ended();
    run.stores_with_end += mark.ended();
    run.has_root |= entry.led();
    health.bytes += mark.bytes();
    records += mark.records();
  }
  return records;
}

bool may_write(const StoreHealth& health) {
  return (health.state == StoreHealth::State::kServing || health.serves_other_runs) &&
         !health.cannot_write;
}

}  // namespace

RunListing Health::run(const std::string& name) const {
  const auto found = std::ranges::find(runs, name, &RunListing::name);
  return found == runs.end() ? RunListing{} : *found;
}

bool Health::can_read() const {
  return std::ranges::count(stores, StoreHealth::State::kServing, &StoreHealth::state) >= 2;
}

bool Health::can_save() const {
  return std::ranges::count_if(stores, [](const StoreHealth& health) {
           return may_write(health) && !health.is_held_up;
         }) >= 2;
}

bool Health::may_save() const { return std::ranges::count_if(stores, may_write) >= 2; }

Health check_health(const net::Cluster& cluster, Look look) {
  net::EventLoop loop(client_options(cluster));
  HealthCheck check(loop, cluster.stores, look);
  loop.run_until(check, std::bind_front(&HealthCheck::done, &check),
                 look == Look::kQuick ? kPatience : kLongestCheck);

  Health survey;
  std::map<std::string, RunListing> runs;
  std::array<uint64_t, kStores> records{};
  for (uint32_t store = 0; store < kStores; ++store) {
    StoreHealth& health = survey.stores.emplace_back();
    health.address = printable(check.directory().address(store));
    if (const Report* report = check.report(store)) {
      records[store] = tally(*report, health, runs);
    } else {
      health.problem = loop.last_failure(check.directory().address(store));
    }
  }
  uint64_t all_records = 0;
  for (auto& [name, run] : runs) {
    all_records += run.records;
    survey.runs.push_back(std::move(run));
  }
  for (uint32_t store = 0; store < kStores; ++store) {
    if (check.report(store)) survey.stores[store].records_behind = all_records - records[store];
  }
  return survey;
}

}  // namespace laggard::store
