// The Platform of a real host: processes, ports, ring folders and disks. For the event loop's
// thread.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/host/folder_writer.h"
#include "launch/host/port_pool.h"
#include "launch/host/ring_folder.h"
#include "launch/process/roles.h"
#include "launch/process/signals.h"
#include "launch/protocol/platform.h"
#include "net/event_loop.h"
#include "recorder/ring.h"

namespace laggard::launch {

// A digest of this host's rack's name. Zero if the batch system does not tell.
uint32_t own_rack();

class HostPlatform final : public Platform, private net::Node {
 public:
  // For its event loop.
  static net::LoopOptions loop_options(const std::string& secret, const net::Address& address);

  // `rings` is null for the coordinator, which has neither rings nor roles.
  HostPlatform(net::EventLoop& loop, std::string host, const std::string& secret, RingFolder* rings,
               PortRange ports);

  // What the last process that held `rings` remembered, if anything.
  static wire::Memory recall(const RingFolder& rings);

  // Drives `node` until `finished`. It calls `chores` before each tick, and so at least on each
  // beat and after any signal or child's end. They must take the signals.
  void drive(net::Node& node, const SignalCatcher& signals, std::function<void()> chores,
             const std::function<bool()>& finished);
  // For whoever drives a node in another way, on every tick.
  void tend();
  // Drives `node` until what was begun on disk is done, or for a few seconds.
  void flush(net::Node& node);
  FolderWriter& writer() { return writer_; }
  std::filesystem::path secret_file() const { return secret_.path(); }
  void complain(std::string text) { complaint_ = std::move(text); }

  net::Address reserve_address() override;
  std::vector<wire::RingSet> look_at_rings() override;
  void skip_ring_sets(uint32_t count) override;
  uint32_t idle_tasks() override { return rings_->waiting(); }
  std::vector<std::string> ip_addresses() override;
  std::optional<std::vector<std::string>> look_up(const std::string& name) override;
  void close_ring_set(uint32_t ring_set) override;
  void run_roles(const wire::Launch& launch, const std::vector<Duty>& duties) override;
  void release(const wire::Launch& launch, std::optional<uint32_t> ring_set) override;
  void remember(const wire::Memory& memory) override;
  void publish(const wire::Launch& launch) override { writer_.publish(launch); }
  void keep_rows(const wire::Launch& launch, uint32_t ring_set,
                 std::function<void()> done) override;
  void write_trace(const wire::Launch& launch, std::function<void(wire::Outcome)> done) override;
  void write_whole_trace(const wire::Launch& launch,
                         std::function<void(std::optional<wire::Outcome>)> done) override;
  void write_interim_trace(const wire::Launch& launch, const std::function<void()>& done) override;
  void rescue(const wire::Launch& launch, uint32_t ring_set, std::function<void()> done) override;
  void tidy(const wire::Launch& launch, std::optional<uint32_t> ring_set) override;
  void say(const std::string& text) override;
  std::string complaint() override;

 private:
  struct Running {
    std::shared_ptr<Ring> ring;
    net::Time opened_at;
  };

  struct RingSet {
    std::filesystem::path folder;
    std::unique_ptr<RingFinder> finder;  // Null once no further ring matters.
    std::vector<Running> running;
    wire::RingSet seen;
    bool is_closed = false;
    bool has_kept_rows = false;
    uint32_t kept_ended_rings = 0;  // How many it had then, if none of them ran.
    std::vector<std::shared_ptr<Ring>> witnessed{};
  };

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    node_->on_message(from, service, bytes);
  }
  void on_gone(const net::Address& peer) override { node_->on_gone(peer); }
  void on_tick() override;
  net::Time idle_until() const override;

  void write_memory() const;
  size_t cleared_sets() const { return memory_.cleared_ring_sets(); }
  void renew_ring_folder();
  void forget_folder(RingSet& set) const;
  void look_up_master(wire::RingSet& set);
  void add_ring(RingSet& set, std::unique_ptr<Ring> ring);
  Role role_for(const wire::Launch& launch, const Duty& duty);
  // `done` gets what `work` threw, or nothing.
  void check_kept_rows(const wire::Launch& launch, uint32_t ring_set);
  void in_background(std::function<void()> work, std::function<void(const std::string&)> done);

  net::EventLoop& loop_;
  net::Node* node_ = nullptr;
  std::function<void()> chores_;
  std::string host_;
  const MemoryFile secret_;
  RingFolder* const rings_;
  FolderWriter writer_;
  PortPool ports_;
  std::map<uint32_t, std::set<std::filesystem::path>> logs_;  // Of each launch's roles.
  std::set<uint32_t> released_;
  wire::Memory memory_;
  std::vector<RingSet> ring_sets_;
  std::map<uint32_t, Roles> roles_;  // By launch.
  std::map<std::string, std::optional<std::vector<std::string>>> looked_up_;
  std::string complaint_;
  unsigned background_jobs_ = 0;
};

}  // namespace laggard::launch
