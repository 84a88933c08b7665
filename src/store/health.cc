#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "model/text.h"
#include "store/client.h"
#include "store/health_check.h"
#include "store/session.h"

namespace laggard::store {
namespace {

// A list of many runs takes a while over a slow link.
constexpr net::Time kLongestCheck = std::chrono::minutes(5);

void take_health(const Report& report, StoreHealth& health) {
  health.state = report.serving() ? StoreHealth::State::kServing : StoreHealth::State::kRecovering;
  health.problem = printable(report.problem());
  health.cannot_write = report.cannot_write();
  health.is_held_up = report.is_held_up();
  health.serves_other_runs = report.serves_other_runs();
  health.bytes = report.bytes();
  health.damaged_records = report.damaged_records();
  health.repaired_records = report.repaired_records();
}

// A store that has just come back may still list some of them.
std::set<std::string> removed_runs(const HealthCheck& check) {
  std::set<std::string> removed;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!check.answer(store)) continue;
    for (const auto& [name, entry] : check.answer(store)->runs) {
      if (entry.state().has_removal()) removed.insert(name);
    }
  }
  return removed;
}

// Adds a store's entries to `runs`, and returns how many records they have.
uint64_t tally(const HealthCheck::Answer& answer, const std::set<std::string>& removed,
               std::map<std::string, RunListing>& runs) {
  uint64_t records = 0;
  for (const auto& [name, entry] : answer.runs) {
    const Mark& mark = entry.state().committed();
    if (mark.records() == 0 || entry.standing() == RunEntry::DISPUTED || removed.contains(name))
      continue;
    RunListing& run = runs[name];
    run.name = name;
    run.records = std::max(run.records, mark.records());
    run.bytes = std::max(run.bytes, mark.bytes());
    run.bytes_on_all_stores += mark.bytes();
    run.ended |= mark.ended();
    run.stores_with_end += mark.ended();
    run.has_root |= entry.led();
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
  return found == runs.end() ? RunListing{.name = {}, .is_removed = removed.contains(name)}
                             : *found;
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

Health check_health(const net::Cluster& cluster, Look look, const Runs& wanted) {
  net::EventLoop loop(client_options(cluster));
  HealthCheck check(loop, cluster.stores, look, wanted);
  loop.run_until(check, std::bind_front(&HealthCheck::done, &check),
                 look == Look::kQuick ? HealthCheck::kPatience : kLongestCheck);

  Health survey;
  std::map<std::string, RunListing> runs;
  std::array<uint64_t, kStores> records{};
  survey.removed = removed_runs(check);
  const bool lists_all = wanted.prefix == "";
  for (uint32_t store = 0; store < kStores; ++store) {
    StoreHealth& health = survey.stores.emplace_back();
    health.address = printable(check.directory().address(store));
    if (const HealthCheck::Answer* answer = check.answer(store)) {
      take_health(answer->report, health);
      const uint64_t listed = tally(*answer, survey.removed, runs);
      records[store] = lists_all ? listed : answer->report.records();
    } else {
      health.problem = loop.last_failure(check.directory().address(store));
    }
  }
  uint64_t all_records = 0;
  for (auto& [name, run] : runs) {
    all_records += run.records;
    survey.runs.push_back(std::move(run));
  }
  if (!lists_all) all_records = std::ranges::max(records);
  for (uint32_t store = 0; store < kStores; ++store) {
    if (check.answer(store)) survey.stores[store].records_behind = all_records - records[store];
  }
  return survey;
}

RunListing look_up_run(const net::Cluster& cluster, const std::string& name) {
  return check_health(cluster, Look::kQuick, Runs::named(name)).run(name);
}

}  // namespace laggard::store
