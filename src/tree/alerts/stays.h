// Finds the ranks of a tile that have got no further for some seconds, from what their agents say
// on each beat anyway. One thread.
#pragma once

#include <span>
#include <vector>

#include "tree/leaf/heard_process.h"
#include "tree/wire/alerts.pb.h"

namespace laggard::tree {

// A rank that has been in one place for less than this is busy.
inline constexpr net::Time kShortestStay = 2s;

class Stays {
 public:
  explicit Stays(RankRange ranks) : ranks_(ranks), seen_(ranks.count) {}

  // The share of its latest ticks in which a rank worked. It shows one that waits by polling.
  void note_work(uint32_t place, float share, net::Time length);
  // The latest rows no longer tell what the ranks are doing.
  void forget_waiting();
  // A rank counts as heard if it was in touch at `roll_call_at`.
  void list(std::span<const HeardProcess> processes, net::Time now, net::Time roll_call_at,
            wire::Symptoms& symptoms);

 private:
  struct Seen {
    wire::Rows::State state = wire::Rows::RUNNING;
    bool stopped = false;
    std::optional<net::Time> looked_at;
    // The last look before one of the first two changed. No stay reaches back past that.
    std::optional<net::Time> changed_after;
    uint32_t last_wait = UINT32_MAX;  // Its place in the table.
    net::Time only_waited_for{};
    float usual_share = 0;  // Of work in its ticks, at other times.
  };

  static void look(const HeardProcess& process, net::Time now, Seen& seen);

  RankRange ranks_;
  std::vector<Seen> seen_;
};

}  // namespace laggard::tree
