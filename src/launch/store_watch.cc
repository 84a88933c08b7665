#include "launch/store_watch.h"

#include <algorithm>
#include <utility>

#include "launch/console.h"
#include "launch/layout.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenLooks = 2s;
constexpr auto kPatienceWithStore = 10s;
// The host whose turn it is may be gone too.
constexpr auto kBetweenTurns = 3s;

// A replacement needs both of its peers, and a host that hears neither may itself be cut off.
std::optional<uint32_t> only_silent_store(const net::Cluster& cluster) {
  const std::vector<store::StoreHealth> stores = store::check_health(cluster).stores;
  const auto silent = [](const store::StoreHealth& health) {
    return health.state == store::StoreHealth::State::kUnreachable;
  };
  if (std::ranges::count_if(stores, silent) != 1) return std::nullopt;
  return std::ranges::find_if(stores, silent) - stores.begin();
}

}  // namespace

StoreWatch::StoreWatch(WorkFolder folder, Plan plan, std::string host, std::string ip_address)
    : folder_(std::move(folder)),
      board_(folder_),
      plan_(std::move(plan)),
      host_(std::move(host)),
      ip_address_(std::move(ip_address)),
      next_look_(Clock::now() + kBetweenLooks) {}

std::optional<Role> StoreWatch::tend() {
  if (Clock::now() < next_look_) return std::nullopt;
  next_look_ = Clock::now() + kBetweenLooks;
  try {
    return look();
  } catch (const std::exception& error) {  // The working folder may be back by the next look.
    say("cannot look after the stores: {}", error.what());
    next_look_ += kPatienceWithStore;
    return std::nullopt;
  }
}

std::optional<Role> StoreWatch::look() {
  const Clock::time_point now = Clock::now();
  const std::optional<uint32_t> index =
      only_silent_store(net::read_cluster_file(folder_.cluster_file()));
  if (!index) {
    vacancy_.reset();
    return std::nullopt;
  }
  const StoreHolders holders = board_.store_holders(plan_);
  const Vacancy vacancy = {.index = *index, .holders = holders[*index].size()};
  if (std::exchange(vacancy_, vacancy) != vacancy) vacant_since_ = now;

  const std::vector<std::string> line = line_of_succession(plan_.successors, holders, *index);
  const auto turn = std::ranges::find(line, host_);
  if (turn == line.end()) return std::nullopt;
  if (now < vacant_since_ + kPatienceWithStore + (turn - line.begin()) * kBetweenTurns) {
    return std::nullopt;
  }
  const ReservedPort port(ip_address_);
  if (!board_.post_replacement(*index, vacancy.holders, host_)) return std::nullopt;
  ports_.push_back(port);
  say("store {} on {} does not answer; replacing it on {}", *index, holders[*index].back(), host_);
  return folder_.replacement_store(*index, vacancy.holders, port.address());
}

}  // namespace laggard::launch
