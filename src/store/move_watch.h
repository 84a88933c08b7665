// Keeps up with where long-lived stores are. Each tells where its peers have gone, so whoever stays
// in touch still finds them once all three have been replaced. One thread at a time.
#pragma once

#include <vector>

#include "net/cluster.h"
#include "net/event_loop.h"
#include "store/quorum.h"

namespace laggard::store {

class MoveWatch : private net::Node {
 public:
  // The cluster must name a run.
  explicit MoveWatch(const net::Cluster& cluster);

  // Their addresses, as far as is known. Call it several times a second. It waits for no answer.
  std::vector<net::Address> look();

 private:
  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_tick() override;

  net::EventLoop loop_;
  Directory directory_;
  Quorum quorum_;
  net::Time look_at_{};
};

}  // namespace laggard::store
