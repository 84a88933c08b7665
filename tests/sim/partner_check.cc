#include "sim/partner_check.h"

#include "query/calls.h"
#include "query/selection.h"
#include "sim/violation.h"

namespace laggard::sim {

void check_partners(const query::Trace& trace, const Application& application,
                    TraceCounts& counts) {
  for (const Process& process : application.processes()) {
    if (process.neighbours.empty()) continue;
    const query::RankCalls calls = query::read_calls(trace, {{process.rank, 1}});
    if (calls.sites.empty() || !calls.sites[0].waited_for) {
      ++counts.unknown_partners;
      continue;
    }
    ++counts.known_partners;
    std::vector<uint32_t> stated(process.neighbours.begin(), process.neighbours.end());
    std::erase(stated, process.rank);
    require(query::rank_list(*calls.sites[0].waited_for) == stated,
            "the partners of rank {} are wrong", process.rank);
  }
}

}  // namespace laggard::sim
