#include "tree/wire/gone.h"

#include <ctime>

namespace laggard::tree {

wire::Gone word_of_gone(const std::string& host, std::span<const RankRange> ranks,
                        std::optional<net::Time> ago) {
  wire::Gone gone;
  gone.set_host(host);
  for (const RankRange range : ranks) {
    format::RankRange& named = *gone.add_ranks();
    named.set_first(range.first);
    named.set_count(range.count);
  }
  if (ago) gone.set_ago_ns(ago->count());
  return gone;
}

wire::Gone word_of_reboot(const std::string& host, net::Time uptime) {
  wire::Gone gone = word_of_gone(host, {}, uptime);
  gone.set_has_rebooted(true);
  return gone;
}

net::Time own_uptime() {
  timespec up{};
  clock_gettime(CLOCK_BOOTTIME, &up);
  return std::chrono::seconds(up.tv_sec) + net::Time(up.tv_nsec);
}

}  // namespace laggard::tree
