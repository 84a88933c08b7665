// The boundary between a protocol and the world. Every role is a Node that sees time, the network
// and other threads only through Io, so the same code runs on sockets and in a seeded simulation.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace laggard::net {

// Since an arbitrary start. It decides when to try, never what is true.
using Time = std::chrono::nanoseconds;
inline constexpr Time kAtOnce = Time::min();
inline constexpr Time kNoDeadline = Time::max();

// "host:port" of a listening node, or an opaque name for a peer that has connected to this one.
using Address = std::string;

// A store sends a message of kEcho back as it is, so that its peer can measure the link.
enum class Service : uint8_t { kStore = 1, kTree = 2, kLaunch = 3, kSegments = 4, kEcho = 5 };

inline constexpr size_t kMaxMessageBytes = size_t{128} << 20;

// Shared, so that one large message can go to several peers without copies.
using Bytes = std::shared_ptr<const std::string>;

template <typename Message>
Bytes serialize(const Message& message) {
  return std::make_shared<const std::string>(message.SerializeAsString());
}

class Io {
 public:
  virtual ~Io() = default;

  virtual Time now() = 0;
  // Since 1970, as this host believes. It may be wrong, and may be set.
  virtual Time calendar() { return now(); }
  // That this process has used, in all its threads and in the kernel.
  virtual Time processor_time() { return {}; }
  virtual uint64_t random() = 0;
  // Never blocks. The message may be lost, delayed, duplicated or overtaken, but not altered.
  virtual void send(const Address& to, Service service, Bytes message) = 0;
  // Ends the connection to an address that this node has dialled, with whatever is on its way.
  virtual void hang_up(const Address& /*peer*/) {}
  // When a part of a message last came from `peer`, ahead of the rest. Such a peer is not silent,
  // however long its link takes to carry the whole.
  virtual Time receiving_at(const Address& /*peer*/) { return kAtOnce; }
  // When `peer` last took a part of what is still queued for it. The way there is slow, not broken.
  virtual Time sending_at(const Address& /*peer*/) { return kAtOnce; }
  // From all peers so far, with the parts of messages that are still arriving.
  virtual uint64_t received_bytes() { return 0; }
  // Runs `work` on another thread, then `done` on the node's own. Neither may throw.
  virtual void offload(std::function<void()> work, std::function<void()> done) = 0;
  // The same for work of a few milliseconds, which may be done at once rather than wake a thread.
  virtual void offload_brief(std::function<void()> work, std::function<void()> done) {
    offload(std::move(work), std::move(done));
  }
};

// As Io::offload, but `work` may throw. `done` gets the text of what it threw, or none.
template <typename Work, typename Done>
void offload_fallible(Io& io, Work work, Done done) {
  const auto failure = std::make_shared<std::string>();
  auto attempt = [failure, work = std::move(work)] {
    try {
      work();
    } catch (const std::exception& error) {
      *failure = error.what();
    }
  };
  io.offload(std::move(attempt), [failure, done = std::move(done)] { done(*failure); });
}

// All calls come from one thread.
class Node {
 public:
  virtual ~Node() = default;

  // A reply sent to `from` reaches the sender. For a peer that this node dialled, `from` is the
  // address that it dialled; otherwise it says nothing about who the sender is.
  virtual void on_message(const Address& from, Service service, std::string_view message) = 0;
  // A hint that a process has died: nobody listens at an address that this node dialled, or the
  // connection of a peer that had dialled it is over. It may be wrong, or never come.
  virtual void on_gone(const Address& /*peer*/) {}
  // A hint that a connection that this node dialled is over, though the next may well open.
  virtual void on_link_lost(const Address& /*peer*/) {}
  // Called at the start, and then at a steady interval, after the messages that have arrived.
  virtual void on_tick() = 0;
  // It needs no tick before this time. Asked after every event, so it must be cheap.
  virtual Time idle_until() const { return kAtOnce; }
  // SIGTERM or SIGINT: finish what can be finished soon, then report done().
  virtual void on_stop_request() {}
  virtual bool done() const { return false; }
};

}  // namespace laggard::net
