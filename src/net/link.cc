#include "net/link.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

#include "model/error.h"
#include "net/cluster.h"

namespace laggard::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr Time kOpeningLimit = 5s;
// A dialler whose connection the other kernel has taken is waiting for a busy process. To dial
// again would lose its place in the queue, and give that process one more handshake to do.
constexpr Time kQueueingLimit = 30s;
constexpr size_t kMaxQueuedFrames = 4096;
constexpr size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
// Roles that start together dial each other before all of them listen.
constexpr int kQuickRedials = 6;
constexpr Time kFirstRedialDelay = 2ms;
// Each call of the kernel costs as much as moving 20 KB. So much still fits in a core's own cache.
constexpr size_t kMostBytesAtOnce = size_t{256} << 10;
// An idle link reads into this much, and a shorter message shares a record with its neighbours.
constexpr size_t kSmallBytes = size_t{8} << 10;

void tune(asio::ip::tcp::socket& socket, std::chrono::seconds keep_alive) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Without this, TCP's back-off would keep a link silent for minutes after a partition heals.
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 5000);
  // An idle root and its stores say nothing. Their kernels notice a lost host without waking them.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(keep_alive.count()));
  set(IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

}  // namespace

template <typename Next>
auto Link::then(Next next) {
  return [self = shared_from_this(), next](const error_code& error, auto... results) {
    if (error) return self->fail(error.message());
    if (!self->broken_) next(results...);
  };
}

template <typename Step>
bool Link::attempt(Step step) {
  try {
    return step();
  } catch (const Error& error) {
    // The alert tells the peer why, if it can go at once.
    error_code ignored;
    socket_.non_blocking(true, ignored);
    if (writing_.empty()) socket_.write_some(asio::buffer(session_.outgoing()), ignored);
    fail(error.what());
    return false;
  }
}

Link::Link(Owner& owner, Address peer, asio::ip::tcp::socket socket, Tls& tls,
           std::chrono::seconds keep_alive)
    : owner_(owner),
      peer_(std::move(peer)),
      socket_(std::move(socket)),
      session_(tls),
      timer_(socket_.get_executor()),
      keep_alive_(keep_alive) {}

void Link::dial(Names& names, Time delay) {
  names_ = &names;
  if (delay > Time::zero() && quick_redials_ == 0) quick_redials_ = kQuickRedials;
  timer_.expires_after(delay);
  timer_.async_wait(then([this] { connect(); }));
}

// A process that comes back from a pause finds the connections of many who have given up. Their
// handshakes would take so long that those behind them gave up too.
void Link::accept() {
  pollfd hang_up{.fd = socket_.native_handle(), .events = POLLRDHUP, .revents = 0};
  if (poll(&hang_up, 1, 0) > 0) return fail("it gave up");
  limit_opening_time(kOpeningLimit);
  start(TlsSession::Side::kAccepting);
}

void Link::connect() {
  HostAndPort place;
  try {
    place = split_address(peer_);
  } catch (const Error& error) {
    return fail(error.what());
  }
  limit_opening_time(kOpeningLimit);
  const auto connected = [this, self = shared_from_this()](const error_code& error, const auto&) {
    if (broken_) return;
    if (error == asio::error::connection_refused && quick_redials_ < kQuickRedials) {
      return dial(*names_, kFirstRedialDelay * (1 << quick_redials_++));
    }
    refused_ = error == asio::error::connection_refused;
    if (error) return fail(error.message());
    limit_opening_time(kQueueingLimit);
    start(TlsSession::Side::kDialling);
  };
  names_->find(place.host, [this, connected, port = place.port](const Names::Answer& answer) {
    if (answer.addresses.empty() || broken_) return fail(answer.failure);
    std::vector<asio::ip::tcp::endpoint> endpoints;
    endpoints.reserve(answer.addresses.size());
    for (const asio::ip::address& address : answer.addresses) endpoints.emplace_back(address, port);
    asio::async_connect(socket_, endpoints, connected);
  });
}

void Link::limit_opening_time(Time limit) {
  timer_.expires_after(limit);
  timer_.async_wait([self = shared_from_this()](const error_code& cancelled) {
    if (!cancelled && !self->open_) self->fail("no answer");
  });
}

void Link::start(TlsSession::Side side) {
  tune(socket_, keep_alive_);
  session_.start(side);
  take({});
}

void Link::read_next() {
  const bool is_large = incoming_ && incoming_header_.bytes - filled_ > kSmallBytes;
  const size_t room = is_large ? kMostBytesAtOnce : kSmallBytes;
  if (std::exchange(received_room_, room) != room) {
    received_ = std::make_unique_for_overwrite<char[]>(room);
  }
  socket_.async_read_some(asio::buffer(received_.get(), room), then([this](size_t bytes) {
                            take({received_.get(), bytes});
                          }));
}

void Link::take(std::string_view bytes) {
  used_at_ = std::chrono::steady_clock::now().time_since_epoch();
  owner_.on_bytes(bytes.size());
  session_.receive(bytes);
  if (!open_ && attempt([this] { return session_.shake_hands(); })) {
    open_ = true;
    timer_.cancel();
  }
  if (open_) take_frames();
  if (broken_) return;
  write_next();
  read_next();
}

// Returns whether all `bytes` are there.
bool Link::fill(void* place, size_t bytes) {
  return attempt([&] {
    while (filled_ < bytes) {
      const size_t more = session_.read({static_cast<char*>(place) + filled_, bytes - filled_});
      if (more == 0) return false;
      filled_ += more;
    }
    filled_ = 0;
    return true;
  });
}

void Link::take_frames() {
  while (!broken_ && (incoming_ || fill(&incoming_header_, sizeof incoming_header_))) {
    const size_t bytes = incoming_header_.bytes;
    if (bytes > kMaxMessageBytes) return fail("it sent a message over the size limit");
    if (!incoming_) incoming_ = std::make_unique_for_overwrite<char[]>(bytes);
    if (!fill(incoming_.get(), bytes)) {
      receiving_at_ = std::chrono::steady_clock::now().time_since_epoch();
      return;
    }
    const auto message = std::move(incoming_);
    owner_.on_frame(peer_, incoming_header_.service, {message.get(), bytes});
  }
}

void Link::send(Service service, Bytes message) {
  const size_t bytes = message->size();
  if (bytes > kMaxMessageBytes || queue_.size() >= kMaxQueuedFrames ||
      queued_bytes_ + bytes > kMaxQueuedBytes) {
    return;
  }
  queued_bytes_ += bytes;
  queue_.push_back({service, std::move(message)});
  if (open_) write_next();
}

// Only the kernel knows, since it takes megabytes at once. See tcp(7).
Time Link::sending_at() {
  int queued_bytes = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!open_ || ioctl(socket_.native_handle(), TIOCOUTQ, &queued_bytes) != 0 ||
      std::cmp_less(queued_bytes, kSmallBytes) ||
      getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return kAtOnce;
  }
  return std::chrono::steady_clock::now().time_since_epoch() - info.tcpi_last_ack_recv * 1ms;
}

// The kernel reaches an address of its own from that very address.
bool Link::is_local() const {
  error_code error;
  const asio::ip::address own = socket_.local_endpoint(error).address();
  const asio::ip::address other = socket_.remote_endpoint(error).address();
  return open_ && !error && (other == own || other.is_loopback());
}

void Link::write_next() {
  if (!writing_.empty() || broken_) return;
  if (open_) encrypt_queue();
  std::swap(writing_, session_.outgoing());
  if (writing_.empty()) {  // An idle link keeps no memory for large messages.
    writing_.shrink_to_fit();
    return session_.outgoing().shrink_to_fit();
  }
  asio::async_write(socket_, asio::buffer(writing_), then([this](size_t) {
                      writing_.clear();
                      write_next();
                    }));
}

void Link::encrypt_queue() {
  std::string small;
  while (!queue_.empty() && session_.outgoing().size() + small.size() < kMostBytesAtOnce) {
    const auto& [service, message] = queue_.front();
    if (encrypted_ == 0) {
      const FrameHeader header{static_cast<uint32_t>(message->size()), service};
      small.append(reinterpret_cast<const char*>(&header), sizeof header);
    }
    const auto part = std::string_view(*message).substr(encrypted_, kMostBytesAtOnce);
    if (part.size() <= kSmallBytes) {
      small += part;
    } else {
      session_.write(std::exchange(small, {}));
      session_.write(part);
    }
    encrypted_ += part.size();
    if (encrypted_ < message->size()) continue;
    queued_bytes_ -= std::exchange(encrypted_, 0);
    queue_.pop_front();
  }
  session_.write(small);
}

void Link::close() {
  broken_ = true;
  error_code ignored;
  socket_.close(ignored);
  timer_.cancel();
}

void Link::fail(const std::string& why) {
  if (broken_) return;
  close();
  const Ending unopened = refused_ ? Ending::kRefused : Ending::kNeverOpened;
  owner_.on_broken(peer_, open_ ? Ending::kWasOpen : unopened, why);
}

}  // namespace laggard::net
