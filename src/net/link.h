// One authenticated connection that carries framed messages, and the queue of those to send.
// Used only on the event loop's thread.
#pragma once

#include <utility>  // Boost 1.74's Asio needs it and does not include it.

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <string>

#include "net/names.h"
#include "net/node.h"
#include "net/tls.h"

namespace laggard::net {

class Link : public std::enable_shared_from_this<Link> {
 public:
  enum class Ending { kRefused, kNeverOpened, kWasOpen };

  class Owner {
   public:
    // These have come from the socket, and may be only a part of a frame.
    virtual void on_bytes(size_t bytes) = 0;
    virtual void on_frame(const Address& peer, Service service, std::string_view message) = 0;
    // The last call for a link. Its unsent messages are lost.
    virtual void on_broken(const Address& peer, Ending ending, const std::string& why) = 0;

   protected:
    ~Owner() = default;
  };

  Link(Owner& owner, Address peer, boost::asio::ip::tcp::socket socket, Tls& tls,
       std::chrono::seconds keep_alive);

  // Exactly one of these starts the link.
  void dial(Names& names, Time delay);
  void accept();

  // Ends it without a word to its owner.
  void close();

  // Drops the message if the queue is full.
  void send(Service service, Bytes message);
  // As in Io, by the steady clock.
  Time receiving_at() const { return receiving_at_; }
  Time sending_at();
  // Whether it is open, and both of its ends are on this host.
  bool is_local() const;
  // When bytes last came, or a large message last made headway.
  Time used_at() { return std::max(used_at_, sending_at()); }

 private:
#pragma pack(push, 1)
  struct FrameHeader {
    uint32_t bytes;
    Service service;
  };
#pragma pack(pop)

  struct Outgoing {
    Service service;
    Bytes message;
  };

  // A completion handler that keeps the link alive, and breaks it on an error.
  template <typename Next>
  auto then(Next next);
  // Runs a step of TLS, and breaks the link if it throws.
  template <typename Step>
  bool attempt(Step step);

  void connect();
  void limit_opening_time(Time limit);
  void start(TlsSession::Side side);
  void read_next();
  void take(std::string_view bytes);
  bool fill(void* place, size_t bytes);
  void take_frames();
  void write_next();
  void encrypt_queue();
  void fail(const std::string& why);

  Owner& owner_;
  const Address peer_;
  boost::asio::ip::tcp::socket socket_;
  TlsSession session_;
  Names* names_ = nullptr;  // If this end dials.
  boost::asio::steady_timer timer_;
  const std::chrono::seconds keep_alive_;
  int quick_redials_ = 0;
  bool open_ = false;
  bool refused_ = false;
  bool broken_ = false;
  Time used_at_ = std::chrono::steady_clock::now().time_since_epoch();

  std::unique_ptr<char[]> received_;
  size_t received_room_ = 0;
  FrameHeader incoming_header_{};
  std::unique_ptr<char[]> incoming_;  // Null until the header is whole.
  size_t filled_ = 0;                 // Of whichever of those two is arriving.
  Time receiving_at_ = kAtOnce;

  std::deque<Outgoing> queue_;
  size_t queued_bytes_ = 0;
  size_t encrypted_ = 0;  // Of the first message in the queue.
  std::string writing_;   // Empty unless a write is under way.
};

}  // namespace laggard::net
