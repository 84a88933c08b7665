#include "launch/ending.h"

#include "store/client.h"
#include "tree/control.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto kFirstQuestion = 300ms;
constexpr auto kBetweenQuestions = 2s;

}  // namespace

bool stores_hold_the_end(const net::Cluster& cluster) {
  return store::look_up_run(cluster, cluster.run).stores_with_end >= 2;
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

}  // namespace laggard::launch
