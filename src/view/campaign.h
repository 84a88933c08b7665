// Everything that is served for a campaign: each job as if alone under 1/, 2/ and so on, and the
// page with the answer for all of them. Callable from several threads at once.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "view/api.h"

namespace laggard::view {

class Campaign {
 public:
  explicit Campaign(std::vector<Api*> jobs) : jobs_(std::move(jobs)) {}

  Response answer(const Request& request);

 private:
  Response report();

  const std::vector<Api*> jobs_;
  // By each job's length, and whether it has ended.
  Memo<std::vector<std::pair<uint64_t, bool>>, Response> report_;
};

}  // namespace laggard::view
