#include "store/watches.h"

namespace laggard::store {
namespace {

constexpr net::Time kWatchTime = std::chrono::seconds(1);
// Followers and watchers ask less often.
constexpr net::Time kImpatience = std::chrono::milliseconds(200);
// In an outage a job has about eight clients that ask: its candidates and its watching hosts.
constexpr size_t kMostWatches = 32'768;

}  // namespace

bool Watches::holds(net::Time asked_at) const { return io_.now() - asked_at <= kWatchTime; }

bool Watches::renew(const std::string& run, const net::Address& client, uint64_t serial,
                    bool awaits_change) {
  if (!holds(swept_at_)) {
    swept_at_ = io_.now();
    std::erase_if(watches_, [this](const auto& entry) { return !holds(entry.second.asked_at); });
  }
  if (watches_.size() >= kMostWatches && !watches_.contains({run, client})) return false;
  watches_[{run, client}] = {serial, awaits_change, io_.now()};
  return true;
}

bool Watches::keeps_asking(const std::string& run, const net::Address& client) const {
  const auto watch = watches_.find({run, client});
  return watch != watches_.end() && io_.now() - watch->second.asked_at < kImpatience;
}

void Watches::visit(const std::string& run, const Visit& visit) const {
  for (auto entry = watches_.lower_bound({run, ""});
       entry != watches_.end() && entry->first.first == run; ++entry) {
    if (holds(entry->second.asked_at)) visit(run, entry->first.second, entry->second);
  }
}

void Watches::visit_all(const Visit& visit) const {
  for (const auto& [key, watch] : watches_) {
    if (holds(watch.asked_at)) visit(key.first, key.second, watch);
  }
}

}  // namespace laggard::store
