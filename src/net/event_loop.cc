#include "net/event_loop.h"

#include <openssl/crypto.h>
#include <poll.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/lexical_cast.hpp>
#include <random>
#include <unordered_map>

#include "model/beat.h"
#include "model/error.h"
#include "net/cluster.h"
#include "net/link.h"
#include "net/workers.h"

namespace laggard::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr char kInboundMark = '#';
constexpr Time kRedialDelay = 100ms;
// While descriptors are scarce, a link that has been idle for so long makes way for a caller.
constexpr Time kIdleLink = 1s;
// A deadline that is worked out anew from two clocks differs a little each time.
constexpr Time kSameMoment = 100us;

// Readers run loops on workers that end while the process exits. If its host, such as Python,
// started OpenSSL first, that frees each thread's state at the exit too, and the two would race.
struct LeavesNoOpenSslState {
  ~LeavesNoOpenSslState() { OPENSSL_thread_stop(); }
};

Time steady_now() { return Clock::now().time_since_epoch(); }

size_t most_links(unsigned spare_descriptors) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return spare_descriptors == 0
             ? SIZE_MAX
             : limit.rlim_max - std::min<rlim_t>(spare_descriptors, limit.rlim_max / 2);
}

}  // namespace

void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class EventLoop::Impl final : public Link::Owner {
 public:
  explicit Impl(const LoopOptions& options)
      : tls_(options.secret),
        tick_(options.tick),
        keep_alive_(options.keep_alive),
        most_links_(most_links(options.spare_descriptors)),
        workers_(options.worker_threads,
                 [this](std::function<void()> work) { asio::post(context_, std::move(work)); }) {
    if (options.listen) listen(*options.listen);
  }

  // A node that was starved reads its messages before it judges anyone's silence, for one tick at
  // most.
  bool run_until(Node& node, const std::function<bool()>& finished, Time timeout) {
    node_ = &node;
    const Time deadline = steady_now() + std::min<Time>(timeout, std::chrono::years(100));
    if (finished()) return true;
    tick();
    std::optional<Time> overdue_since;
    while (!finished()) {
      const Time now = steady_now();
      if (now >= deadline) return false;
      const Time tick_at = beat_from(std::min(node.idle_until(), deadline));
      if (now < tick_at) {
        overdue_since.reset();
        await_event(Clock::time_point(std::min(tick_at, deadline)));
        continue;
      }
      if (!overdue_since) overdue_since = now;
      if (now - *overdue_since < tick_ && context_.poll_one() > 0) continue;
      overdue_since.reset();
      tick();
    }
    return true;
  }

 private:
  friend class EventLoop;

  void tick() {
    node_->on_tick();
    ticked_at_ = steady_now();
    ticked_on_wall_ = std::chrono::system_clock::now();
  }

  // A deadline is kept exactly. Without one, ticks fall on the beats of their period.
  Time beat_from(Time time) const {
    if (time > ticked_at_ + tick_ / 4) return time;
    return std::max(time, ticked_at_ + time_to_beat(tick_, ticked_on_wall_));
  }

  // Asio's own timed wait would return each second.
  void await_event(Clock::time_point until) {
    if (std::chrono::abs(until - alarm_.expiry()) > kSameMoment ||
        alarm_.expiry() <= Clock::now()) {
      alarm_.expires_at(until);
      alarm_.async_wait([](const error_code&) {});
    }
    context_.run_one();
  }

  void on_bytes(size_t bytes) override { received_bytes_ += bytes; }

  void on_frame(const Address& peer, Service service, std::string_view message) override {
    node_->on_message(peer, service, message);
  }

  void dial(const Address& to) {
    const auto link = std::make_shared<Link>(*this, to, tcp::socket(context_), tls_, keep_alive_);
    links_.emplace(to, link);
    link->dial(names_, failures_.contains(to) ? kRedialDelay : Time::zero());
  }

  // Dialling again tells a process that has died from a connection that has.
  void on_broken(const Address& peer, Link::Ending ending, const std::string& why) override {
    const bool inbound = peer.starts_with(kInboundMark);
    if (!inbound) failures_[peer] = why;
    links_.erase(peer);
    if (ending == Link::Ending::kWasOpen && !inbound) {
      dial(peer);
      return node_->on_link_lost(peer);
    }
    if (ending != Link::Ending::kNeverOpened) node_->on_gone(peer);
  }

  void listen(const Address& address) {
    allow_many_descriptors();  // A leaf has a connection for each host.
    const auto [host, port] = split_address(address);
    try {
      const auto places =
          tcp::resolver(context_).resolve(host, std::to_string(port), tcp::resolver::passive);
      acceptor_ = tcp::acceptor(context_, places.begin()->endpoint());
    } catch (const boost::system::system_error& error) {
      throw Error("cannot listen on {}: {}", address, error.code().message());
    }
    accept_next();
  }

  // Several at once, since each search looks at all. Whoever still needs one dials again.
  void drop_idlest_links() {
    constexpr size_t kShareDropped = 4;
    std::vector<std::pair<Time, Address>> idle;
    for (const auto& [peer, link] : links_) {
      const Time used_at = link->used_at();
      if (peer.starts_with(kInboundMark) && used_at <= steady_now() - kIdleLink)
        idle.emplace_back(used_at, peer);
    }
    std::ranges::sort(idle);
    idle.resize(std::min(idle.size(), most_links_ / kShareDropped + 1));
    for (const auto& [used_at, peer] : idle) {
      if (const auto link = links_.extract(peer)) link.mapped()->close();
      node_->on_gone(peer);
    }
  }

  void accept_later() {
    accept_pause_.expires_after(kRedialDelay);
    accept_pause_.async_wait([this](const error_code&) { accept_next(); });
  }

  bool has_waiting_caller() {
    pollfd callers{.fd = acceptor_.native_handle(), .events = POLLIN, .revents = 0};
    return poll(&callers, 1, 0) > 0;
  }

  void accept_next() {
    if (links_.size() >= most_links_ && has_waiting_caller()) drop_idlest_links();
    if (links_.size() >= most_links_) return accept_later();
    acceptor_.async_accept([this](const error_code& error, tcp::socket socket) {
      // Most likely out of descriptors, which asking again at once would not mend.
      if (error) return accept_later();
      const Address name = kInboundMark + std::to_string(++accepted_);
      const auto link = std::make_shared<Link>(*this, name, std::move(socket), tls_, keep_alive_);
      links_.emplace(name, link);
      link->accept();
      accept_next();
    });
  }

  Tls tls_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> never_idle_{context_.get_executor()};
  Names names_{context_};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer accept_pause_{context_};
  asio::steady_timer alarm_{context_};
  std::unordered_map<Address, std::shared_ptr<Link>> links_;
  std::unordered_map<Address, std::string> failures_;
  uint64_t accepted_ = 0;
  uint64_t received_bytes_ = 0;

  Node* node_ = nullptr;
  const Time tick_;
  const std::chrono::seconds keep_alive_;
  const size_t most_links_;
  Time ticked_at_{};
  std::chrono::system_clock::time_point ticked_on_wall_;
  std::optional<asio::signal_set> wakers_;
  std::mt19937_64 random_{uint64_t{std::random_device{}()} << 32 | std::random_device{}()};
  Workers workers_;
};

EventLoop::EventLoop(const LoopOptions& options) : impl_(std::make_unique<Impl>(options)) {}
EventLoop::~EventLoop() = default;

Address EventLoop::listening_address() const {
  return boost::lexical_cast<Address>(impl_->acceptor_.local_endpoint());
}

std::string EventLoop::last_failure(const Address& address) const {
  const auto found = impl_->failures_.find(address);
  return found == impl_->failures_.end() ? "" : found->second;
}

bool EventLoop::run_until(Node& node, const std::function<bool()>& finished, Time timeout) {
  const LeavesNoOpenSslState tidy;
  return impl_->run_until(node, finished, timeout);
}

void EventLoop::serve(Node& node) {
  asio::signal_set signals(impl_->context_, SIGTERM, SIGINT);
  signals.async_wait([&node](const error_code& cancelled, int) {
    if (!cancelled) node.on_stop_request();
  });
  run_until(node, std::bind_front(&Node::done, &node), kNoDeadline);
}

void EventLoop::wake_on(int signal) {
  if (!impl_->wakers_) impl_->wakers_.emplace(impl_->context_, signal);
  impl_->wakers_->async_wait([this](const error_code& cancelled, int number) {
    if (!cancelled) wake_on(number);
  });
}

Time EventLoop::now() { return steady_now(); }

Time EventLoop::calendar() { return std::chrono::system_clock::now().time_since_epoch(); }

Time EventLoop::processor_time() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Time(used.tv_nsec);
}

uint64_t EventLoop::random() { return impl_->random_(); }

void EventLoop::send(const Address& to, Service service, Bytes message) {
  auto& links = impl_->links_;
  if (!links.contains(to) && !to.starts_with(kInboundMark)) impl_->dial(to);
  if (const auto found = links.find(to); found != links.end())
    found->second->send(service, std::move(message));
}

void EventLoop::hang_up(const Address& peer) {
  if (const auto link = impl_->links_.extract(peer)) link.mapped()->close();
}

Time EventLoop::receiving_at(const Address& peer) {
  const auto found = impl_->links_.find(peer);
  return found == impl_->links_.end() ? kAtOnce : found->second->receiving_at();
}

Time EventLoop::sending_at(const Address& peer) {
  const auto found = impl_->links_.find(peer);
  return found == impl_->links_.end() ? kAtOnce : found->second->sending_at();
}

uint64_t EventLoop::received_bytes() { return impl_->received_bytes_; }

bool EventLoop::is_local(const Address& peer) const {
  const auto found = impl_->links_.find(peer);
  return found != impl_->links_.end() && found->second->is_local();
}

void EventLoop::offload_brief(std::function<void()> work, std::function<void()> done) {
  work();
  asio::post(impl_->context_, std::move(done));
}

void EventLoop::offload(std::function<void()> work, std::function<void()> done) {
  impl_->workers_.add(std::move(work),
                      [&context = impl_->context_, done = std::move(done)]() mutable {
                        asio::post(context, std::move(done));
                      });
}

}  // namespace laggard::net
