#include "net/names.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <mutex>
#include <system_error>
#include <thread>

namespace laggard::net {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

// A peer that is down is dialled ten times as often.
constexpr auto kFreshFor = std::chrono::seconds(1);

}  // namespace

// From the threads, which may outlive the loop.
struct Names::WayBack {
  std::mutex mutex;
  asio::io_context* context = nullptr;
};

Names::Answer Names::ask_the_system(const std::string& host) {
  asio::io_context unused;
  boost::system::error_code error;
  Answer answer;
  for (const auto& entry : asio::ip::tcp::resolver(unused).resolve(
           host, "0", asio::ip::resolver_base::numeric_service, error)) {
    answer.addresses.push_back(entry.endpoint().address());
  }
  if (error) answer.failure = error.message();
  return answer;
}

Names::Names(asio::io_context& context, LookUp look_up)
    : look_up_(look_up), way_back_(std::make_shared<WayBack>()) {
  way_back_->context = &context;
}

Names::~Names() {
  const std::scoped_lock lock(way_back_->mutex);
  way_back_->context = nullptr;
}

void Names::find(const std::string& host, Take take) {
  boost::system::error_code is_a_name;
  const asio::ip::address number = asio::ip::make_address(host, is_a_name);
  if (!is_a_name) return take({{number}, {}});

  Name& name = names_[host];
  const bool is_known = !name.known.addresses.empty();
  is_known ? take(name.known) : name.waiting.push_back(std::move(take));
  if (!name.is_asked && (!is_known || Clock::now() - name.answered_at >= kFreshFor)) ask(host);
}

void Names::ask(const std::string& host) {
  names_[host].is_asked = true;
  const auto work = [this, host, look_up = look_up_, way_back = way_back_] {
    Answer answer = look_up(host);
    const std::scoped_lock lock(way_back->mutex);
    if (way_back->context == nullptr) return;
    asio::post(*way_back->context,
               [this, host, answer = std::move(answer)] { take_answer(host, answer); });
  };
  try {
    std::thread(work).detach();
  } catch (const std::system_error& error) {
    take_answer(host, {{}, error.what()});
  }
}

// A name server's failure does not move a host.
void Names::take_answer(const std::string& host, Answer answer) {
  Name& name = names_[host];
  name.is_asked = false;
  name.answered_at = Clock::now();
  if (!answer.addresses.empty() || name.known.addresses.empty()) name.known = std::move(answer);
  for (const Take& take : std::exchange(name.waiting, {})) take(name.known);
}

}  // namespace laggard::net
