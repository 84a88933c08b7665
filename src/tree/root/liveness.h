// The root's view of which aggregators can be given work. One thread.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "net/node.h"
#include "tree/timing.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// The most that an aggregator takes on when others fail, in weighted tiles.
inline constexpr uint32_t kTilesInAGigabyte = 32;

class Liveness {
 public:
  // Starts from the plan of the root before, so that a failover does not find its failures anew.
  // That root counts as failed, unless it `is_rival`: one that had only just won.
  Liveness(uint32_t aggregators, uint32_t self, const wire::Plan& inherited, net::Time now,
           bool is_rival = false);

  size_t aggregators() const { return peers_.size(); }
  void set_timeout(net::Time timeout) { timeout_ = timeout; }
  // How long nobody is suspected after a change.
  void set_settling(net::Time settling) { settling_ = settling; }
  // The root asks it for a word. Silence counts only while one is owed.
  void note_heartbeat(uint32_t aggregator, net::Time now);
  bool owes_reply(uint32_t aggregator) const { return peers_.at(aggregator).owes_reply; }
  // Whether all but those that were given up have answered it.
  bool has_all_replies() const;
  // Returns how much later than a heartbeat this came after its last reply, unless it was absent.
  net::Time heard_from(uint32_t aggregator, net::Time now);
  // It has probably failed with the old root, so load is no reason to wait longer for a first word.
  void expect_failure(uint32_t aggregator) { peers_.at(aggregator).is_doubted = true; }
  // Nobody listens at its address. One that has never replied may still be starting.
  void note_refusal(uint32_t aggregator);
  // Leaves it without nodes for a while, for the reason that the log gives. Returns whether that is
  // news.
  bool suspect(uint32_t aggregator, net::Time now,
               std::string_view why = "is at one end of a broken link");
  // The same for the end of a broken link. Links mostly break between hosts, so the others at its
  // host go without nodes too, if the rest can do their work. `addresses` are the aggregators'.
  bool suspect_link(uint32_t aggregator, std::span<const net::Address> addresses, net::Time now);
  // These answer, but cannot keep pace. They go without nodes while the rest can do the work.
  void set_slow(std::span<const uint32_t> aggregators);
  // After a pause of this process, in which it could hear nobody.
  void discount_pause(net::Time pause);

  // Who should be absent from the plan, given who is. A change costs resends, so aggregators come
  // back only at a `good_moment`, and together.
  std::vector<uint32_t> review(std::vector<uint32_t> absent, uint32_t tiles, bool good_moment,
                               net::Time now);
  // Whether the last review found a reply overdue, so that the next should come soon.
  bool awaits_reply() const { return overdue_ > 0; }
  // Many have never replied, but first replies still come. To give up on the rest or to step down
  // would only start that anew, with other links.
  bool is_opening_links() const { return is_opening_; }
  bool hears_most(net::Time now) const;

 private:
  struct Peer {
    net::Time heard_at{};
    bool has_replied = false;
    bool owes_reply = true;
    bool is_doubted = false;
    bool is_slow = false;
    bool given_up = false;  // Only a reply brings it back, not a longer timeout.
    net::Time unsuspected_until{};
    net::Time benched_until{};
    net::Time host_suspected_until{};
    int returns = 0;
    net::Time returned_at{};
  };

  // Who goes without nodes. Each takes in the one before.
  enum class Unfit { kUnheard, kBenched, kOnSuspectedHost };

  static net::Time silence_of(const Peer& peer, net::Time now);
  bool hears(uint32_t aggregator, net::Time now) const;
  bool is_overdue(uint32_t aggregator, net::Time now) const;
  std::vector<uint32_t> unfit(net::Time now, Unfit who) const;
  bool can_spare(size_t aggregators, uint32_t tiles) const;

  uint32_t self_;
  net::Time timeout_ = kFailure;
  net::Time settling_ = kSettling;
  std::vector<Peer> peers_;
  uint32_t overdue_ = 0;
  net::Time changed_at_;
  net::Time began_at_;
  net::Time met_at_;  // When the last first reply came.
  bool is_opening_ = false;
};

}  // namespace laggard::tree
