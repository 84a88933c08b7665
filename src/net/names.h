// Looks up the names of hosts, so that one which is slow to answer holds up no other. Used only on
// the event loop's thread.
#pragma once

#include <utility>  // Boost 1.74's Asio needs it and does not include it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace laggard::net {

class Names {
 public:
  struct Answer {
    std::vector<boost::asio::ip::address> addresses;
    std::string failure;  // If there are none.
  };
  using LookUp = Answer (*)(const std::string& host);
  using Take = std::function<void(const Answer&)>;

  static Answer ask_the_system(const std::string& host);

  explicit Names(boost::asio::io_context& context, LookUp look_up = ask_the_system);
  // Waits for no look-up, since none can be interrupted.
  ~Names();
  Names(const Names&) = delete;
  Names& operator=(const Names&) = delete;

  // Calls `take` at once for a number or a name that has resolved before, which is then looked up
  // again for the next time. Otherwise from the loop, when the name's one look-up ends.
  void find(const std::string& host, Take take);

 private:
  struct Name {
    Answer known;
    bool is_asked = false;
    std::chrono::steady_clock::time_point answered_at;
    std::vector<Take> waiting;
  };
  struct WayBack;

  void ask(const std::string& host);
  void take_answer(const std::string& host, Answer answer);

  const LookUp look_up_;
  const std::shared_ptr<WayBack> way_back_;
  std::map<std::string, Name> names_;
};

}  // namespace laggard::net
