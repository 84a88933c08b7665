#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <random>
#include <thread>

#include "model/error.h"
#include "net/cluster.h"
#include "net/link.h"

namespace laggard::net {
namespace {

using namespace std::chrono_literals;

constexpr Time kPatience = 60s;

struct Inbox : Node {
  void on_message(const Address&, Service, std::string_view message) override {
    messages.emplace_back(message);
  }
  void on_tick() override {}
  void on_gone(const Address& peer) override { gone.push_back(peer); }

  std::vector<std::string> messages;
  std::vector<Address> gone;
};

class EchoServer : public Node {
 public:
  explicit EchoServer(const std::string& secret, const Address& address = "127.0.0.1:0")
      : loop_({.secret = secret, .listen = address}),
        address_(loop_.listening_address()),
        thread_([this](const std::stop_token& stop) {
          loop_.run_until(
              *this, [&] { return stop.stop_requested(); }, kPatience);
        }) {}

  void on_message(const Address& from, Service service, std::string_view message) override {
    ++heard_;
    loop_.send(from, service, std::make_shared<const std::string>(message));
  }
  void on_tick() override {}
  const Address& address() const { return address_; }
  int heard() const { return heard_; }

 private:
  EventLoop loop_;
  Address address_;
  std::atomic<int> heard_ = 0;
  std::jthread thread_;
};

void say(EventLoop& loop, const Address& to, const std::string& text) {
  loop.send(to, Service::kTree, std::make_shared<const std::string>(text));
}

TEST(EventLoop, CarriesEmptySmallAndLargeMessagesInOrder) {
  EchoServer server("secret");
  EventLoop client({.secret = "secret", .listen = {}});
  const std::vector<std::string> sent = {"", "hello", std::string(5'000'000, 'x'), "after"};
  for (const std::string& text : sent) say(client, server.address(), text);
  Inbox inbox;
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return inbox.messages.size() == sent.size(); }, kPatience));
  EXPECT_TRUE(inbox.messages == sent);
}

TEST(EventLoop, EndsAConnectionThatItsDiallerHangsUp) {
  EventLoop server({.secret = "secret", .listen = "127.0.0.1:0"}), client({.secret = "secret"});
  Inbox servers, clients;
  const auto run_until = [&](const std::function<bool()>& holds) {
    const Time deadline = server.now() + kPatience;
    while (!server.run_until(servers, holds, 1ms) && server.now() < deadline)
      client.run_until(clients, holds, 1ms);
    return holds();
  };
  for (const size_t round : {1, 2}) {
    say(client, server.listening_address(), "hello");
    ASSERT_TRUE(run_until([&] { return servers.messages.size() == round; }));
    client.hang_up(server.listening_address());
    ASSERT_TRUE(run_until([&] { return servers.gone.size() == round; }));
  }
  EXPECT_TRUE(clients.gone.empty());
}

TEST(EventLoop, NoticesAServerThatHasGoneWithoutSendingToIt) {
  std::optional<EchoServer> server(std::in_place, "secret");
  const Address address = server->address();
  EventLoop client({.secret = "secret", .listen = {}});
  say(client, address, "hello");
  Inbox inbox;
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return !inbox.messages.empty(); }, kPatience));
  server.reset();
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return !inbox.gone.empty(); }, kPatience));
  EXPECT_THAT(inbox.gone, testing::ElementsAre(address));
}

TEST(EventLoop, CarriesMessagesThatEndAnywhereInARecordOrAWrite) {
  EchoServer server("secret");
  EventLoop client({.secret = "secret", .listen = {}});
  std::mt19937 random(1);
  std::vector<std::string> sent;
  for (int bits = 0; bits <= 19; ++bits) {
    for (int more = -6; more <= 6; ++more) {
      std::string& text = sent.emplace_back(std::max((1 << bits) + more, 0), '\0');
      std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    }
  }
  std::ranges::shuffle(sent, random);
  for (const std::string& text : sent) say(client, server.address(), text);
  Inbox inbox;
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return inbox.messages.size() == sent.size(); }, kPatience));
  EXPECT_TRUE(inbox.messages == sent);
}

TEST(EventLoop, RefusesAPeerWithAnotherSecret) {
  EchoServer server("secret");
  EventLoop client({.secret = "guess", .listen = {}});
  say(client, server.address(), "hello");
  Inbox inbox;
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return !client.last_failure(server.address()).empty(); }, kPatience));
  EXPECT_THAT(client.last_failure(server.address()), testing::HasSubstr("secret"));
  EXPECT_EQ(server.heard(), 0);
}

TEST(EventLoop, DropsAMessageOverTheLimitAndKeepsTheLink) {
  EchoServer server("secret");
  EventLoop client({.secret = "secret", .listen = {}});
  say(client, server.address(), std::string(kMaxMessageBytes + 1, 'x'));
  say(client, server.address(), "small");
  Inbox inbox;
  ASSERT_TRUE(client.run_until(
      inbox, [&] { return !inbox.messages.empty(); }, kPatience));
  EXPECT_EQ(inbox.messages.front().size(), 5);
}

// As a store that is paused or loading, while its kernel takes connections.
TEST(EventLoop, SpendsNoHandshakeOnThoseWhoGaveUp) {
  constexpr int kCallers = 100;
  EventLoop server({.secret = "secret", .listen = "127.0.0.1:0"});
  const auto [host, port] = split_address(server.listening_address());
  boost::asio::io_context context;
  std::vector<boost::asio::ip::tcp::socket> callers;
  const Tls tls("secret");
  for (int caller = 0; caller < kCallers; ++caller) {
    TlsSession session(tls);
    session.start(TlsSession::Side::kDialling);
    session.shake_hands();
    auto& socket = callers.emplace_back(context);
    socket.connect({boost::asio::ip::make_address(host), port});
    boost::asio::write(socket, boost::asio::buffer(session.outgoing()));
    socket.shutdown(boost::asio::socket_base::shutdown_send);
  }
  Inbox inbox;
  std::jthread serving([&](const std::stop_token& stop) {
    server.run_until(
        inbox, [&] { return stop.stop_requested(); }, kPatience);
  });
  for (auto& socket : callers) {
    char answer = 0;
    boost::system::error_code ended;
    EXPECT_EQ(socket.read_some(boost::asio::buffer(&answer, 1), ended), 0U);
  }
}

TEST(EventLoop, SaysWhenThePortIsTaken) {
  EchoServer server("secret");
  EXPECT_THROW(EventLoop({.secret = "secret", .listen = server.address()}), Error);
}

TEST(EventLoop, RunsOffloadedWorkElsewhereAndItsEndAtHome) {
  EventLoop loop({.secret = "secret", .listen = {}});
  std::thread::id worked, ended;
  loop.offload([&] { worked = std::this_thread::get_id(); },
               [&] { ended = std::this_thread::get_id(); });
  Inbox inbox;
  ASSERT_TRUE(loop.run_until(
      inbox, [&] { return ended != std::thread::id{}; }, kPatience));
  EXPECT_NE(worked, std::this_thread::get_id());
  EXPECT_EQ(ended, std::this_thread::get_id());
}

TEST(EventLoop, LeavesOpenSslNothingToFreeAtItsThreadsEnd) {
  EventLoop loop({.secret = "secret", .listen = {}});
  Inbox inbox;
  const auto makes_state = [] {
    ERR_raise(ERR_LIB_USER, 1);
    return ERR_peek_error() != 0;
  };
  ASSERT_TRUE(loop.run_until(inbox, makes_state, kPatience));
  EXPECT_EQ(ERR_peek_error(), 0);
}

TEST(Cluster, SplitsAddresses) {
  EXPECT_EQ(split_address("[::1]:80").host, "::1");
  EXPECT_EQ(split_address("name:7000").port, 7000);
  for (const char* bad : {"", "name", "7000", ":80", "name:", "name:65536", "name:-1", "name:8x"}) {
    EXPECT_THROW(split_address(bad), Error) << bad;
  }
}

TEST(Cluster, KeepsTheSecretPrivateAndNeverReplacesIt) {
  namespace fs = std::filesystem;
  const fs::path path = fs::path(testing::TempDir()) / fmt::format("secret-{}", getpid());
  create_secret_file(path);
  const std::string secret = read_secret_file(path);
  EXPECT_EQ(secret.size(), 64);
  EXPECT_THROW(create_secret_file(path), Error);
  EXPECT_EQ(read_secret_file(path), secret);
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THROW(read_secret_file(path), Error);
  fs::remove(path);
}

}  // namespace
}  // namespace laggard::net
