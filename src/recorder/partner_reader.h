// Checked copies of the partners that a process has stated in its ring. A statement that has been
// written over or damaged is simply missing, which the serials of the others show. One thread at a
// time.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "recorder/library/partner_log.h"

namespace laggard {

class PartnerReader {
 public:
  PartnerReader(RingHeader* ring, const RingShape& shape) : ring_(ring), shape_(shape) {}

  // Changes with each statement, and is zero before the first.
  uint64_t stamp() const { return ring_->partners_end.load(std::memory_order_acquire); }
  // As Ring::traffic(). `regions` are the ring's, packed, and `steps` how many it has ended.
  std::string traffic(std::string_view regions, const Schedule& schedule, uint64_t steps,
                      bool has_ended);

 private:
  struct Stated {
    PartnerLog::Statement head;
    std::vector<uint32_t> ranks;
  };

  void read_new();
  void forget_replaced();

  RingHeader* ring_;
  RingShape shape_;
  uint64_t position_ = 0;
  std::vector<Stated> stated_;  // In the order in which they were made.
};

}  // namespace laggard
