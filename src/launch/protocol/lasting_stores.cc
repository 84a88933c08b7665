#include "launch/protocol/lasting_stores.h"

#include <utility>

namespace laggard::launch {
namespace {

constexpr net::Time kAskInterval = std::chrono::seconds(1);

}  // namespace

void read_moves(const wire::Assignment& assignment, store::Directory& stores) {
  for (int index = 0; index < assignment.moved_stores_size(); ++index) {
    store::Member moved;
    moved.set_generation(assignment.moved_stores(index).generation());
    moved.set_address(assignment.moved_stores(index).address());
    stores.learn(index, moved);
  }
}

void write_moves(const store::Directory& stores, wire::Assignment& assignment) {
  bool some_moved = false;
  for (uint32_t index = 0; index < store::kStores; ++index) {
    const store::Member& member = stores.member(index);
    wire::Place& place = *assignment.add_moved_stores();
    place.set_generation(member.generation());
    if (member.generation() > 0) place.set_address(member.address());
    some_moved |= member.generation() > 0;
  }
  if (!some_moved) assignment.clear_moved_stores();
}

LastingStores::LastingStores(net::Io& io, std::vector<net::Address> addresses, std::string run)
    : io_(io), run_(std::move(run)), stores_(std::move(addresses)) {}

void LastingStores::on_message(net::Service service, std::string_view bytes) {
  const auto message = service == net::Service::kStore ? store::parse(bytes) : std::nullopt;
  if (message && store::is_well_formed(message->status().index(), message->status().members()))
    stores_.learn(message->status().members());
}

void LastingStores::ask_if_due() {
  if (io_.now() < due_at_) return;
  due_at_ = io_.now() + kAskInterval;
  store::Message message;
  message.mutable_ask()->set_run(run_);
  for (const net::Address& address : stores_.addresses()) store::send(io_, address, message);
}

}  // namespace laggard::launch
