// The writer of one run's replicated log. Every aggregator has one; the one that leads is the root.
// A state machine: its owner passes on store messages and ticks, and looks at it after each.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/node.h"
#include "store/directory.h"
#include "store/log_writer.h"

namespace laggard::store {

class Proposer final : public net::Node, public LogWriter {
 public:
  enum class Role { kIdle, kCampaigning, kLeading };

  Proposer(net::Io& io, std::vector<net::Address> stores, std::string run);
  ~Proposer() override;

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  // A store that has started again must hear who leads.
  void on_link_lost(const net::Address& peer) override;
  void on_tick() override;
  // A leader whose records are on all three stores needs no tick.
  net::Time idle_until() const override;
  // When it last had word from two stores.
  net::Time heard_at() const;
  // When a store last said that another wants to lead.
  net::Time challenged_at() const;
  // Whether it has to wait, because a store follows another leader.
  bool waits_for_rival() const;
  // Only a leader hears of replacements from the stores, and it may have to start over.
  void expect_stores_at(const std::vector<net::Address>& stores);
  const Directory& stores() const;
  // How long it goes on without two stores, if not for a lease.
  void set_patience(net::Time patience);
  // After a pause of this process, in which it could hear no store.
  void discount_pause(net::Time pause);

  // Keeps trying to lead until it does or resign() is called. Stores whose leader still answers
  // turn it down without harm to that leader. If it sees a lease end, it leaves other candidates
  // the first `head_start` after that.
  void campaign(net::Time head_start = {});
  // The same, but it also leaves them the first `head_start` from now.
  void campaign_last(net::Time head_start);
  // Has the stores find out whether their leader answers, so that a campaign that begins kDoubtTime
  // later need not wait for that. Call it with each tick.
  void canvass();
  void resign();
  // Falls back to kIdle once fenced, or when its patience with the stores is over.
  Role role() const;
  // Then nobody will lead again.
  bool run_is_removed() const;

  // The rest is for a leader. It starts with every earlier record saved.
  uint64_t epoch() const override;
  const std::optional<format::RecordHead>& first_saved() const override;
  const std::optional<format::RecordHead>& last_saved() const override;
  // One record at a time: it is saved, and visible to readers, once appending() turns false while
  // the role is still kLeading. A `body` with room for the whole record is not copied.
  void append(std::string_view manifest, std::string body, bool last) override;
  bool appending() const override;
  // Whether the record has long got no further, while some store does not answer. Another may be
  // unable to write, and a different leader may reach the silent one.
  bool is_stuck() const;
  // Finds out now, and not with the next record, whether it still has two stores.
  void check_stores();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace laggard::store
