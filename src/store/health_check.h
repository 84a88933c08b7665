// Asks the three stores how they are, and for some of their runs, a page at a time. A state
// machine, for one thread.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "store/client.h"
#include "store/directory.h"

namespace laggard::store {

class HealthCheck : public net::Node {
 public:
  // With a store that says nothing.
  static constexpr net::Time kPatience = std::chrono::seconds(1);

  struct Answer {
    Report report;  // The latest, without its runs.
    std::map<std::string, RunEntry> runs;
  };

  HealthCheck(net::Io& io, const std::vector<net::Address>& stores, Look look, Runs wanted);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_tick() override;
  bool done() const override;

  // Null if the store has not sent all its pages, or only one that has been replaced since.
  const Answer* answer(uint32_t store) const;
  const Directory& directory() const { return directory_; }

 private:
  struct Exchange {
    Answer answer;
    std::optional<Listing> question;  // None once all is said.
    net::Time ask_at{};
    net::Time ask_pause{};
    net::Time heard_at{};
    std::optional<net::Time> listed_at;  // When the last page came.
  };

  void begin(uint32_t store);
  void put(uint32_t store, Listing question, net::Time delay);
  void ask_if_due(uint32_t store);
  bool is_wanted(const std::string& run) const;
  void take(Report& report, Answer& answer) const;
  void ask_after_doubted_leaders(uint32_t store);

  net::Io& io_;
  Directory directory_;
  const Look look_;
  const Runs wanted_;
  std::array<Exchange, kStores> exchanges_;
};

}  // namespace laggard::store
