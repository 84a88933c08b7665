#include "store/move_watch.h"

#include "store/session.h"

namespace laggard::store {
namespace {

constexpr net::Time kBetweenLooks = std::chrono::milliseconds(50);
constexpr net::Time kLook = std::chrono::milliseconds(1);
constexpr net::Time kAskInterval = std::chrono::milliseconds(200);

}  // namespace

MoveWatch::MoveWatch(const net::Cluster& cluster)
    : loop_(client_options(cluster)),
      directory_(cluster.stores),
      quorum_(loop_, directory_, cluster.run) {}

std::vector<net::Address> MoveWatch::look() {
  if (loop_.now() >= look_at_) {
    loop_.run_until(
        *this, [] { return false; }, kLook);
    look_at_ = loop_.now() + kBetweenLooks;
  }
  return directory_.addresses();
}

void MoveWatch::on_message(const net::Address&, net::Service, std::string_view bytes) {
  const std::optional<Message> message = parse(bytes);
  if (message && message->has_status()) quorum_.on_status(message->status());
}

void MoveWatch::on_tick() {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (quorum_.is_due(store, kAskInterval)) quorum_.ask(store, {});
  }
}

}  // namespace laggard::store
