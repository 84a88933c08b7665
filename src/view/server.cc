#include "view/server.h"

#include <malloc.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <future>
#include <optional>
#include <utility>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

namespace laggard::view {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr size_t kHandlerThreads = 12;  // Two browsers' connections.
constexpr long kMaxConnections = 256;
constexpr uint32_t kMaxHeaderBytes = 64 << 10;  // Other servers on localhost leave cookies.
constexpr std::chrono::seconds kIdleLimit{60};
constexpr std::chrono::milliseconds kTrimEvery{500};

std::string random_token() {
  std::array<unsigned char, 16> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) throw Error("cannot draw a random token");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// With any port, since a forwarded one need not be ours.
bool names_loopback(std::string_view host) {
  constexpr std::array<std::string_view, 3> kNames = {"127.0.0.1", "localhost", "[::1]"};
  if (!host.ends_with(']')) host = host.substr(0, host.rfind(':'));
  return std::ranges::find(kNames, host) != kNames.end();
}

std::string_view as_text(beast::string_view text) { return {text.data(), text.size()}; }

struct Routes {
  // The token is in the path, not in a cookie: browsers show cookies to every port of a host.
  std::string prefix = "/" + random_token() + "/";
  Handler handler;
  mutable std::atomic<std::chrono::steady_clock::time_point> trimmed{};

  // What the caches drop leaves holes in every thread's heap.
  void trim_heaps() const {
    const auto now = std::chrono::steady_clock::now();
    auto last = trimmed.load();
    if (now - last > kTrimEvery && trimmed.compare_exchange_strong(last, now)) malloc_trim(0);
  }

  bool admits(std::string_view target) const {
    return target.size() >= prefix.size() &&
           CRYPTO_memcmp(target.data(), prefix.data(), prefix.size()) == 0;
  }

  Response answer(const http::request<http::empty_body>& request) const {
    const std::string_view target = as_text(request.target());
    if (!names_loopback(as_text(request[http::field::host]))) {
      return {.status = 403, .body = "Reach the viewer as localhost or 127.0.0.1."};
    }
    if (!admits(target)) {
      return {.status = 403,
              .body =
                  "This is not the address that `laggard view` printed, which is new each time it "
                  "starts. Open that one. To get back to a view, keep what follows the # in this "
                  "address, and put it after the new one."};
    }
    if (request.method() != http::verb::get) return {.status = 405, .body = "Only GET is served."};
    try {
      return handler(Request(target.substr(prefix.size())));
    } catch (const BadRequest& error) {
      return {.status = 400, .body = error.what()};
    } catch (const std::exception& error) {
      return {.status = 500, .body = error.what()};
    }
  }
};

// Reads a request, has a worker answer it, writes the answer, and starts over.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, std::shared_ptr<const Routes> routes, asio::thread_pool& workers)
      : stream_(std::move(socket)), routes_(std::move(routes)), workers_(workers) {}

  void read() {
    parser_.emplace().header_limit(kMaxHeaderBytes);
    stream_.expires_after(kIdleLimit);
    http::async_read(stream_, buffer_, *parser_,
                     [self = shared_from_this()](beast::error_code error, size_t) {
                       if (!error) asio::post(self->workers_, [self] { self->answer(); });
                     });
  }

 private:
  void answer() {
    // A thread keeps the decoder's memory until it ends, which for the pool's would be never.
    Response answer =
        std::async(std::launch::async, [this] { return routes_->answer(parser_->get()); }).get();
    room_ = std::move(answer.room);
    response_.result(answer.status);
    response_.keep_alive(parser_->keep_alive());
    response_.set(http::field::content_type, std::string(answer.type));
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("Referrer-Policy", "no-referrer");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.body() = std::move(answer.body);
    response_.prepare_payload();
    asio::post(stream_.get_executor(), [self = shared_from_this()] { self->write(); });
    routes_->trim_heaps();
  }

  void write() {
    stream_.expires_after(kIdleLimit);
    http::async_write(stream_, response_,
                      [self = shared_from_this()](beast::error_code error, size_t) {
                        const bool keep_alive = std::exchange(self->response_, {}).keep_alive();
                        self->room_.reset();
                        if (!error && keep_alive) self->read();
                      });
  }

  beast::tcp_stream stream_;
  std::shared_ptr<const Routes> routes_;
  asio::thread_pool& workers_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  http::response<http::string_body> response_;
  std::shared_ptr<void> room_;
};

}  // namespace

struct Server::State {
  std::shared_ptr<Routes> routes =
      std::make_shared<Routes>();  // Each connection holds a reference.
  asio::io_context io;
  tcp::acceptor acceptor{io};
  asio::signal_set signals{io, SIGINT, SIGTERM};
  asio::thread_pool workers{kHandlerThreads};

  void accept() {
    acceptor.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (!error && routes.use_count() <= kMaxConnections) {
        socket.set_option(tcp::no_delay(true), error);
        std::make_shared<Connection>(std::move(socket), routes, workers)->read();
      }
      accept();
    });
  }
};

Server::Server(uint16_t port, Handler handler) : state_(std::make_unique<State>()) {
  state_->routes->handler = std::move(handler);
  try {
    state_->acceptor = tcp::acceptor(state_->io, {asio::ip::address_v4::loopback(), port});
  } catch (const boost::system::system_error& error) {
    throw Error("cannot listen on port {}: {}", port, error.code().message());
  }
}

Server::~Server() = default;

uint16_t Server::port() const { return state_->acceptor.local_endpoint().port(); }

std::string Server::url() const {
  return fmt::format("http://127.0.0.1:{}{}", port(), state_->routes->prefix);
}

void Server::run() {
  state_->signals.async_wait([this](beast::error_code, int) { state_->io.stop(); });
  state_->accept();
  state_->io.run();
}

}  // namespace laggard::view
