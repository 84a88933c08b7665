// Everything that is served for two runs: each as if alone under a/ and b/, and the page that sets
// them side by side. Callable from several threads at once.
#pragma once

#include <cstdint>
#include <utility>

#include "view/api.h"

namespace laggard::view {

class Pair {
 public:
  Pair(Api& before, Api& after) : before_(before), after_(after) {}

  Response answer(const Request& request);

 private:
  Response diff();

  Api& before_;
  Api& after_;
  // By each run's length, and whether it has ended.
  Memo<std::tuple<uint64_t, bool, uint64_t, bool>, Response> diff_;
};

}  // namespace laggard::view
