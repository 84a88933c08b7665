#include "sim/world.h"

#include <spdlog/spdlog.h>

#include <ctime>

#include "format/record.h"
#include "model/error.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// More than this in one run is a storm of messages, which is a bug too.
constexpr uint64_t kMostEvents = 20'000'000;

// Only so many queued bytes show that a link is slow and not broken, as on a socket.
constexpr size_t kLargeBytes = 8192;

// Telling each machine of each other's end would take longer than all the rest.
constexpr size_t kMostToTellOfADeath = 1000;

// The name by which those that it dials know one life of a machine.
net::Address caller_name(const Machine& machine) {
  return fmt::format("#{}/{}", machine.address(), machine.life());
}

}  // namespace

Machine::Machine(World& world, size_t id, net::Address address, Time tick, Program program)
    : world_(world),
      id_(id),
      address_(std::move(address)),
      tick_(tick),
      program_(std::move(program)),
      random_(world.random.next()),
      clock_offset_(world.random.between(1h, 1000h)) {}

Time Machine::now() { return world_.now() + clock_offset_ + jumped_; }

void Machine::jump_clock(Time by) {
  jumped_ += by;
  first_jump_at_ = std::min(first_jump_at_, world_.now());
}

Time Machine::calendar() { return world_.now() + 1'800'000'000s; }

uint64_t Machine::random() { return random_.next(); }

void Machine::send(const net::Address& to, net::Service service, net::Bytes message) {
  if (has_send_queues && message->size() >= kLargeBytes) large_message_sent_at_[to] = now();
  segment_messages += service == net::Service::kSegments;
  world_.send(*this, to, service, std::move(message));
}

Time Machine::sending_at(const net::Address& peer) {
  if (const auto slow = sends_until.find(peer); slow != sends_until.end())
    return now() - std::max<Time>(world_.now() - slow->second, 0s);
  const auto sent = large_message_sent_at_.find(peer);
  return sent != large_message_sent_at_.end() && now() - sent->second < 1ms ? now() : net::kAtOnce;
}

Time Machine::receiving_at(const net::Address& peer) {
  const auto until = receives_until.find(peer);
  return until != receives_until.end() && world_.now() < until->second ? now() : net::kAtOnce;
}

bool Machine::is_awake() const { return node_ && world_.now() >= paused_until_; }

void Machine::hang_up(const net::Address& peer) { world_.hang_up(*this, peer); }

uint64_t Machine::received_bytes() { return narrow_link.received_bytes(world_.now()); }

void Machine::offload(std::function<void()> work, std::function<void()> done) {
  ++offloads;
  ++unfinished_work;
  const auto later = [this](Time least, std::function<void()> event) {
    const Weather& weather = world_.weather;
    world_.after(
        least + random_.spread(100us, random_.percent(weather.late_percent) ? weather.latest : 5ms),
        [this, life = life_, event = std::move(event)] { run(life, event); });
  };
  later(work_takes, [this, later, work = std::move(work), done = std::move(done)] {
    timed(work);
    later({}, [this, done] {
      --unfinished_work;
      done();
    });
  });
}

void Machine::start() {
  if (node_ || is_removed_) return;
  ++life_;
  unfinished_work = 0;
  world_.label_log(address_);
  spdlog::info("starts");
  try {
    node_ = program_(*this);
  } catch (const Error& error) {
    require(disk && (disk->halted() || disk->health != MemoryDisk::Health::kGood),
            "{} cannot start: {}", address_, error.what());
    return crash(200ms);
  }
  run(life_, [this] { tick(); });
}

void Machine::tick() {
  world_.after(tick_, [this, life = life_] { run(life, [this] { tick(); }); });
  if (now() >= node_->idle_until()) timed([this] { node_->on_tick(); });
}

void Machine::timed(const std::function<void()>& work) {
  if (!world_.times_events) return work();
  const std::clock_t before = std::clock();
  work();
  time_taken += (std::clock() - before) * (Time(1s) / CLOCKS_PER_SEC);
}

void Machine::run(uint64_t life, std::function<void()> event) {
  if (life != life_ || !node_) return;
  if (world_.now() < paused_until_) return held_.push_back(std::move(event));
  world_.label_log(address_);
  event();
  if (disk && disk->halted()) {
    spdlog::info("dies in the middle of a write");
    if (loses_power_on_halt) disk->lose_power();
    return crash(world_.random.spread(1ms, 2s));
  }
  if (after_event) after_event();
  if (node_ && node_->done()) {
    spdlog::info("exits");
    crash(restarts_after_exit ? world_.random.spread(10ms, 2s) : 1000h);
    if (after_exit) after_exit();
  }
}

// Unless the whole host has gone, the others' connections to it end and new ones are refused. Here
// they hear so even if it has started again, or is cut off from them.
void Machine::announce_death() {
  if (world_.machines().size() > kMostToTellOfADeath) return;
  for (Machine& other : world_.machines()) {
    for (const net::Address& name : {address_, caller_name(*this)}) {
      world_.after(random_.between(1ms, 150ms), [&other, name, life = other.life()] {
        other.run(life, [&other, name] {
          other.node()->on_link_lost(name);
          other.node()->on_gone(name);
        });
      });
    }
  }
}

void Machine::crash(Time downtime) {
  if (node_ && random_.one_in(2)) announce_death();
  held_.clear();
  node_.reset();
  paused_until_ = {};
  if (disk) disk->cancel_halt();
  world_.after(downtime, [this, life = ++life_] {
    if (life == life_) start();
  });
}

void Machine::remove() {
  is_removed_ = true;
  held_.clear();
  node_.reset();
}

void Machine::request_stop() {
  run(life_, [this] { node_->on_stop_request(); });
}

void Machine::pause(Time duration) {
  paused_until_ = world_.now() + duration;
  world_.after(duration, [this] { resume(); });
}

void Machine::resume() {
  const uint64_t life = life_;
  for (std::function<void()>& event : std::exchange(held_, {})) run(life, std::move(event));
}

void Machine::revive() {
  paused_until_ = {};
  resume();
  start();
}

void World::after(Time delay, std::function<void()> event) {
  require(++events_made_ < kMostEvents * (1 + machines_.size() / 1000),
          "the nodes never stop talking");
  events_.emplace(std::pair(now_ + delay, events_made_), std::move(event));
}

bool World::run_until(Time deadline, const std::function<bool()>& finished) {
  while (now_ < deadline && !finished()) {
    const Time next_look = std::min<Time>(deadline, now_ + 100ms);
    while (!events_.empty() && events_.begin()->first.first <= next_look) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key().first;
      event.mapped()();
    }
    now_ = next_look;
  }
  return finished();
}

Machine& World::add(const net::Address& address, Time tick, Machine::Program program) {
  Machine& machine =
      machines_.emplace_back(*this, machines_.size(), address, tick, std::move(program));
  by_address_.try_emplace(machine.address(), &machine);
  return machine;
}

Machine* World::find(const net::Address& address) {
  const bool is_caller = address.starts_with('#');
  const std::string_view name =
      is_caller ? std::string_view(address).substr(1, address.find('/') - 1) : address;
  const auto found = by_address_.find(name);
  if (found == by_address_.end()) return nullptr;
  return !is_caller || caller_name(*found->second) == address ? found->second : nullptr;
}

void World::send(Machine& from, const net::Address& to, net::Service service, net::Bytes message) {
  if (tamper) tamper(service, message);
  if (on_send) on_send(service, *message);
  Machine* receiver = find(to);
  if (!receiver) return;
  const bool is_reply = to.starts_with('#');
  if (!is_reply) hung_up_.erase({from.id(), receiver->id()});
  if (is_reply && hung_up_.contains({receiver->id(), from.id()})) return;
  if (random.percent(weather.loss_percent)) return;
  if (is_severed && is_severed(from, *receiver)) return;
  Time held{};
  const auto cut = cuts_.find({from.id(), receiver->id()});
  if (cut != cuts_.end() && now_ < cut->second.until) {
    if (!cut->second.holds) return;
    held = cut->second.until - now_;
  }
  if (weather.slowest_opening > 0s) {
    Time& through = last_through_.try_emplace({from.id(), receiver->id()}, -1h).first->second;
    const bool is_closed = weather.ways_stay_open ? through < 0s : now_ - through > 30s;
    if (is_closed) through = now_ + random.between(0s, weather.slowest_opening);
    through = std::max(through, now_);
    held = std::max(held, through - now_);
  }
  held += from.link_delay;
  if (from.link_bytes_a_second != 0) {
    Time& free_at = from.link_free_at[receiver->id()];
    const Time takes = Time(1s) * std::ssize(*message) / from.link_bytes_a_second;
    free_at = std::max(free_at, now_) + takes;
    if (is_reply && takes >= 100ms) receiver->receives_until[from.address()] = free_at;
    held += free_at - now_;
  }
  const Time ready_at = now_ + held;
  const Time left_at = from.narrow_link.send(receiver->id(), message->size(), ready_at, random);
  held = receiver->narrow_link.receive(from.id(), message->size(), left_at, now_, random) - now_;
  if (now_ + held > ready_at && message->size() >= kLargeBytes) {
    from.sends_until[to] = now_ + held;
    // Its parts come steadily, unless the way is cut or loses packets.
    if (ready_at == now_ && from.narrow_link.loss_percent + receiver->narrow_link.loss_percent == 0)
      receiver->receives_until[is_reply ? from.address() : caller_name(from)] = now_ + held;
  }
  // A request may even reach a later life of its receiver, which is worse than sockets can do.
  const auto arrive = [this, receiver, service, message, is_reply, life = receiver->life(),
                       sender = is_reply ? from.address() : caller_name(from)] {
    if (!is_reply || life == receiver->life())
      deliver({now_, receiver->id(), sender, service, message});
  };
  for (int copies = random.percent(weather.repeat_percent) ? 2 : 1; copies > 0; --copies) {
    const bool late = random.percent(weather.late_percent);
    after(held + (late ? random.spread(1ms, weather.latest) : random.between(100us, 500us)),
          arrive);
  }
}

void World::hang_up(const Machine& from, const net::Address& peer) {
  const Machine* const receiver = find(peer);
  if (!receiver) return;
  hung_up_.emplace(from.id(), receiver->id());
  if (on_hang_up) on_hang_up(caller_name(from), *receiver);
}

void World::deliver(const Delivery& delivery) {
  digest_ = digest_ * 1'000'003 + format::checksum(*delivery.message) + now_.count();
  if (on_delivery) on_delivery(delivery);
  Machine& machine = machines_[delivery.machine];
  machine.run(machine.life(), [&machine, delivery] {
    machine.timed(
        [&] { machine.node()->on_message(delivery.from, delivery.service, *delivery.message); });
  });
}

void World::cut(const Machine& from, const Machine& to, Time duration, bool holds) {
  cuts_[{from.id(), to.id()}] = {now_ + duration, holds};
}

void World::label_log(std::string_view who) const {
  if (verbose_) spdlog::set_pattern(fmt::format("{:9.4f} {:<12} %v", now_ / 1.0s, who));
}

}  // namespace laggard::sim
