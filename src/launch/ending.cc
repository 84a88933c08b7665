#include "launch/ending.h"

#include "store/client.h"
#include "tree/control.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

// Longer than the root waits for the rows of a host that is gone.
constexpr auto kPatience = 25s;
constexpr auto kFirstQuestion = 300ms;
constexpr auto kBetweenQuestions = 2s;

}  // namespace

bool stores_hold_the_end(const net::Cluster& cluster) {
  return store::check_health(cluster).run(cluster.run).stores_with_end >= 2;
}

bool wait_for_end(const net::Cluster& cluster,
                  const std::function<tree::NextMove(const tree::RunProgress&)>& decide,
                  const std::function<bool()>& rows_are_in) {
  using Clock = StallClock::Clock;
  Clock::time_point next_question = Clock::now() + kFirstQuestion;
  bool ended_unheard = false;
  const bool ended = tree::watch_run(cluster, [&](const tree::RunProgress& progress) {
    if (progress.ended) return tree::NextMove::kLeave;
    if (!rows_are_in()) {
      next_question = Clock::now() + kFirstQuestion;
    } else if (Clock::now() > next_question) {
      ended_unheard = stores_hold_the_end(cluster);
      next_question = Clock::now() + kBetweenQuestions;
    }
    return ended_unheard ? tree::NextMove::kLeave : decide(progress);
  });
  return ended || ended_unheard;
}

bool end_run(const net::Cluster& cluster, const std::function<bool()>& tend) {
  StallClock stall;
  const auto decide = [&](const tree::RunProgress& progress) {
    stall.note(progress);
    return tend() && stall.stalled_for() < kPatience ? tree::NextMove::kEndRun
                                                     : tree::NextMove::kLeave;
  };
  return wait_for_end(cluster, decide, [] { return true; });
}

}  // namespace laggard::launch
