#include "sim/narrow_link.h"

#include <algorithm>

namespace laggard::sim {
namespace {

constexpr uint64_t kPacketBytes = 1460;
// Linux's least, which doubles with each loss of the same packet.
constexpr Time kRetransmission = 200ms;
constexpr Time kLongestRetransmission = 2min;

}  // namespace

NarrowLink::Transfer NarrowLink::pass(FreeAt& connections, size_t peer, uint64_t bytes, Time at,
                                      Random& random) const {
  if (bytes_a_second == 0 && loss_percent == 0) return {at, at, bytes};
  const Time from = std::max(connections[peer], at);
  Time took{};
  if (bytes_a_second != 0) {
    const auto others =
        std::ranges::count_if(connections, [&](const auto& entry) { return entry.second > from; });
    took += Time(1s) * static_cast<int64_t>(bytes) * (others + 1) /
            static_cast<int64_t>(bytes_a_second);
  }
  for (uint64_t sent = 0; loss_percent != 0 && sent < bytes; sent += kPacketBytes) {
    for (Time wait = kRetransmission; random.percent(loss_percent);
         wait = std::min(2 * wait, kLongestRetransmission))
      took += wait;
  }
  return {from, connections[peer] = from + took, bytes};
}

Time NarrowLink::send(size_t to, uint64_t bytes, Time at, Random& random) {
  return pass(out_, to, bytes, at, random).until;
}

Time NarrowLink::receive(size_t from, uint64_t bytes, Time at, Time now, Random& random) {
  const Transfer transfer = pass(in_, from, bytes, at, random);
  transfer.until > now ? arriving_.push_back(transfer) : void(arrived_bytes_ += bytes);
  return transfer.until;
}

uint64_t NarrowLink::received_bytes(Time now) {
  uint64_t parts = 0;
  std::erase_if(arriving_, [&](const Transfer& transfer) {
    if (transfer.until <= now) {
      arrived_bytes_ += transfer.bytes;
    } else if (transfer.from < now) {
      parts += transfer.bytes * (now - transfer.from) / (transfer.until - transfer.from);
    }
    return transfer.until <= now;
  });
  return arrived_bytes_ + parts;
}

}  // namespace laggard::sim
