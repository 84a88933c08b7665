// Virtual time, machines that each run one Node, and the network between them. One thread, and
// every choice comes from one seed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/memory_disk.h"
#include "sim/narrow_link.h"
#include "sim/random.h"

namespace laggard::sim {

class World;

// What the network and the worker threads do to timing. The default is a calm data centre.
struct Weather {
  uint64_t loss_percent = 0;
  uint64_t repeat_percent = 0;
  uint64_t late_percent = 0;  // Messages and jobs that take up to `latest`.
  Time latest = 1s;
  Time slowest_opening{};  // Of the way to a peer, if nothing has gone there for half a minute.
  bool ways_stay_open = false;  // As they do under a connection, whose kernel keeps it alive.
};

// A place for one process, which a supervisor starts again whenever it dies.
class Machine final : public net::Io {
 public:
  using Program = std::function<std::unique_ptr<net::Node>(Machine&)>;

  Machine(World& world, size_t id, net::Address address, Time tick, Program program);

  Time now() override;
  Time calendar() override;
  uint64_t random() override;
  void send(const net::Address& to, net::Service service, net::Bytes message) override;
  void hang_up(const net::Address& peer) override;
  uint64_t received_bytes() override;
  void offload(std::function<void()> work, std::function<void()> done) override;
  Time sending_at(const net::Address& peer) override;
  Time receiving_at(const net::Address& peer) override;

  void start();
  // Kills the process. It starts again after `downtime`.
  void crash(Time downtime);
  void request_stop();
  void pause(Time duration);
  void jump_clock(Time by);
  bool is_awake() const;
  bool has_clock_jumped() const { return jumped_ != 0s; }
  Time first_jump_at() const { return first_jump_at_; }
  // Kills the process for good, and nobody is told.
  void remove();
  // Ends any pause or downtime now.
  void revive();

  const net::Address& address() const { return address_; }
  net::Node* node() const { return node_.get(); }

  std::unique_ptr<MemoryDisk> disk;  // Stores have one.
  bool loses_power_on_halt = false;
  uint32_t unfinished_work = 0;  // Offloaded in its latest life.
  bool restarts_after_exit = true;
  std::function<void()> after_event;
  std::function<void()> after_exit;  // Of its own accord.
  Time work_takes{};                 // Each job of a worker thread, such as a write to a busy disk.
  // By sender, when the large replies that queue for it will have come.
  std::map<net::Address, Time> receives_until;
  // Of each connection on which it sends. Without a rate, messages do not queue.
  Time link_delay{};
  uint64_t link_bytes_a_second = 0;
  std::map<size_t, Time> link_free_at;  // By receiver.
  bool has_send_queues = false;         // In which it sees a large message for a moment.
  NarrowLink narrow_link;
  std::map<net::Address, Time> sends_until;  // Of large messages on a narrow link at either end.
  uint64_t offloads = 0;
  uint64_t segment_messages = 0;  // That it has sent.
  Time time_taken{};  // Of a real core, if the world times events. A node's idle ticks take none.

  // For World: calls `event` on the process, unless that has died since its life `life` began.
  void run(uint64_t life, std::function<void()> event);
  void timed(const std::function<void()>& work);
  uint64_t life() const { return life_; }
  size_t id() const { return id_; }

 private:
  void tick();
  void resume();
  void announce_death();

  World& world_;
  const size_t id_;
  const net::Address address_;
  const Time tick_;
  const Program program_;

  Random random_;  // Its own, so that the same messages make it do the same in another world.
  std::unique_ptr<net::Node> node_;
  uint64_t life_ = 0;
  const Time clock_offset_;
  Time jumped_{};
  Time first_jump_at_ = Time::max();
  bool is_removed_ = false;
  Time paused_until_{};
  std::map<net::Address, Time> large_message_sent_at_;
  std::deque<std::function<void()>> held_;  // What happened during a pause.
};

struct Delivery {
  Time at{};
  size_t machine = 0;
  net::Address from;
  net::Service service{};
  net::Bytes message;
};

class World {
 public:
  World(uint64_t seed, bool verbose) : random(seed), verbose_(verbose) {}

  Time now() const { return now_; }
  void after(Time delay, std::function<void()> event);
  // Returns whether `finished`, which it asks ten times a second, held by `deadline`.
  bool run_until(
      Time deadline, const std::function<bool()>& finished = [] { return false; });

  Machine& add(const net::Address& address, Time tick, Machine::Program program);
  std::deque<Machine>& machines() { return machines_; }

  void send(Machine& from, const net::Address& to, net::Service service, net::Bytes message);
  void hang_up(const Machine& from, const net::Address& peer);
  void deliver(const Delivery& delivery);
  // Messages one way are lost or, as TCP would have it, held until the cut ends.
  void cut(const Machine& from, const Machine& to, Time duration, bool holds);
  void mend_cuts() { cuts_.clear(); }

  // Says whose turn it is in the lines that are logged.
  void label_log(std::string_view who) const;
  // Of every message delivered, and when.
  uint64_t digest() const { return digest_; }

  Random random;
  Weather weather;
  bool times_events = false;
  std::function<void(net::Service, const std::string& message)> on_send;
  std::function<void(const Delivery&)> on_delivery;
  std::function<void(const net::Address& caller, const Machine& peer)> on_hang_up;
  std::function<void(net::Service, net::Bytes& message)> tamper;
  // For cuts between hosts, whose processes come and go.
  std::function<bool(const Machine& from, const Machine& to)> is_severed;

 private:
  struct Cut {
    Time until;
    bool holds;
  };

  Machine* find(const net::Address& address);

  const bool verbose_;
  Time now_{};
  // Keyed by time and then by age, so that ties break the same way everywhere.
  std::map<std::pair<Time, uint64_t>, std::function<void()>> events_;
  uint64_t events_made_ = 0;
  std::deque<Machine> machines_;
  std::map<std::string_view, Machine*> by_address_;
  std::map<std::pair<size_t, size_t>, Cut> cuts_;
  std::map<std::pair<size_t, size_t>, Time> last_through_;  // If ways are slow to open.
  std::set<std::pair<size_t, size_t>>
      hung_up_;  // No reply gets through until the first dials again.
  uint64_t digest_ = 0;
};

}  // namespace laggard::sim
