// Everything that is served for one run: the page's files, and the answers under api/ that
// docs/spec/viewer-http.md describes. Callable from several threads at once.
#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>

#include "view/analyses.h"
#include "view/bins.h"
#include "view/http.h"
#include "view/library.h"
#include "view/memo.h"
#include "view/order.h"
#include "view/profile.h"
#include "view/room.h"
#include "view/watch.h"
#include "view/workers.h"

namespace laggard::view {

class Api {
 public:
  // `runs` is how many the process serves, which divide the memory.
  Api(std::string name, query::Trace trace, std::optional<Live> live, size_t runs);

  Response answer(const Request& request);
  // Prepares the first picture, for while the user is still reaching for a browser.
  void warm_up();
  // Likewise for the report, which the page asks for next.
  void warm_up_report();
  // Looks for damage that no view has met yet.
  void check() { watch_.check(); }

  const std::string& name() const { return name_; }
  std::shared_ptr<const RunState> state() const { return watch_.state(); }

 private:
  // Kept until the run grows or ends, or another scope is asked for.
  template <typename Value>
  using Analysis = Memo<std::tuple<uint64_t, bool, Scope>, Value>;
  // The ranks of each finding and region in a report. A page may still show an earlier one of a
  // live run.
  struct Findings {
    std::vector<std::vector<RankRange>> ranks;
    size_t ranges = 0;
    Workers workers;

    explicit Findings(const nlohmann::json& report);
    size_t bytes() const { return ranges * sizeof(RankRange) + workers.bytes(); }
  };

  std::shared_ptr<const nlohmann::json> report(const query::Trace& trace, Scope scope);
  std::shared_ptr<const Search> episodes(const query::Trace& trace, Scope scope);
  // The last search to have ended, if it was of that scope. It never waits for one.
  std::shared_ptr<const Search> last_search(Scope scope);
  std::shared_ptr<const Findings> findings(const query::Trace& trace, const Request& request);
  Ordering ordering(const query::Trace& trace, const Request& request);
  LaneBins lane_bins(const query::Trace& trace, const Request& request);
  Response timeline(const query::Trace& trace, const Request& request);
  Response picture(const query::Trace& trace, const Request& request);
  Response profile(const query::Trace& trace, const Request& request);

  const std::string name_;
  Watch watch_;
  Library library_;
  Orderings orderings_{library_};
  Profiles profiles_{library_};
  Room room_;
  Analysis<nlohmann::json> report_;
  Analysis<Search> episodes_;
  std::mutex last_search_mutex_;
  std::pair<Scope, std::shared_ptr<const Search>> last_search_;
  Cache<std::pair<uint64_t, Scope>, Findings> findings_{size_t{4} << 20};  // By the run's length.
};

}  // namespace laggard::view
