// What commands ask of a run's aggregators. These calls block.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "model/range.h"
#include "net/cluster.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

struct RunProgress {
  uint64_t recorded_steps = 0;  // By the process that is furthest on.
  uint64_t settled_steps = 0;   // Saved or marked as gaps.
  uint64_t bytes = 0;
  bool ended = false;
};

enum class NextMove {
  kGoOn,
  // No more rows will be recorded: save every whole step, mark the rest as gaps after a few quiet
  // seconds, and end the run, without the steps of any process that goes on all the same. A run
  // also ends by itself once every process has finished or died.
  kEndRun,
  kLeave,
};

// Calls `decide` every few milliseconds with the latest news from whichever aggregator is root.
// Returns true once the run's end is saved, or false once `decide` says kLeave.
bool watch_run(const net::Cluster& cluster,
               const std::function<NextMove(const RunProgress&)>& decide);

struct Declared {
  bool has_root = false;
  std::vector<RankRange> ranks;  // That the log now has as gone. None if the root found none.
};
// Tells the root that `host`, which may be unnamed, is gone with those ranks. They had ended so
// long `ago`, or else when they fell silent. It waits until that is saved, or seems never to be.
Declared declare_gone(const net::Cluster& cluster, const std::string& host,
                      const std::vector<RankRange>& ranks, std::optional<net::Time> ago);

class RootWatcher;

// Keeps its connections, since a new one takes milliseconds from a core of the application.
class RootContact {
 public:
  explicit RootContact(const net::Cluster& cluster);

  // Fresh news ends the run's rest, which takes a second and costs its ranks a little.
  enum class News { kAsKnown, kFresh };

  // The root's status, with its plan. Empty if no root answers within a few seconds.
  std::optional<wire::Message> ask(News news = News::kAsKnown);

 private:
  std::shared_ptr<RootWatcher> watcher_;
};

}  // namespace laggard::tree
