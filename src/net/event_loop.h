// Runs a Node on real sockets. Every connection is TLS 1.3 keyed by the cluster's secret.
// One thread at a time.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/node.h"

namespace laggard::net {

struct LoopOptions {
  std::string secret;
  std::optional<Address> listen = {};  // Port 0 takes a free one. Clients do not listen.
  Time tick = std::chrono::milliseconds(20);
  unsigned worker_threads = 1;
  // The kernels at both ends of an idle link probe it so often, to notice a lost host.
  std::chrono::seconds keep_alive{5};
  // If not zero, callers' connections leave so many descriptors free, and the idlest make way.
  unsigned spare_descriptors = 0;
};

// Raises the process's soft limit, which is usually 1,024, to its hard one. A loop that listens
// does.
void allow_many_descriptors();

class EventLoop : public Io {
 public:
  // Throws Error if it cannot listen.
  explicit EventLoop(const LoopOptions& options);
  ~EventLoop() override;

  Address listening_address() const;
  // Why the last connection to `address` failed, for error messages. Empty if none did.
  std::string last_failure(const Address& address) const;

  // Drives `node` until `finished` holds or the time is up, and returns whether it holds.
  // Connections last from one call to the next.
  bool run_until(Node& node, const std::function<bool()>& finished, Time timeout);
  // Drives `node` until it is done(), passing on SIGTERM and SIGINT as stop requests.
  void serve(Node& node);
  // From now on, this one signal makes run_until() ask `finished` at once.
  void wake_on(int signal);

  Time now() override;
  Time calendar() override;
  Time processor_time() override;
  uint64_t random() override;
  void send(const Address& to, Service service, Bytes message) override;
  void hang_up(const Address& peer) override;
  Time receiving_at(const Address& peer) override;
  Time sending_at(const Address& peer) override;
  uint64_t received_bytes() override;
  // Whether a link to that peer is open, and stays within this host.
  bool is_local(const Address& peer) const;
  void offload(std::function<void()> work, std::function<void()> done) override;
  void offload_brief(std::function<void()> work, std::function<void()> done) override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace laggard::net
