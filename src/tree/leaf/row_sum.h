// One rank's row of a longer tick, in the making. Plain data.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "model/limits.h"
#include "model/row.h"

namespace laggard::tree {

class RowSum {
 public:
  // Rows come in order. A sum past kMaxStepNs is one more than that, as in a ring's rows.
  void add(const RowHeader& row, std::span<const int64_t> ns) {
    ns_.resize(std::max(ns_.size(), ns.size()));
    for (size_t region = 0; region < ns.size(); ++region)
      ns_[region] = std::min(ns_[region] + std::min(ns[region], kMaxStepNs + 1), kMaxStepNs + 1);
    header_.label = row.label;
    header_.end_unix_ns = row.end_unix_ns;
    header_.wall_ns += row.wall_ns;
    header_.unbalanced += row.unbalanced;
    header_.lack = std::max(header_.lack, row.lack);
  }

  bool passes_limit() const {
    return std::ranges::any_of(ns_, [](int64_t ns) { return ns > kMaxStepNs; });
  }

  // As in model/row.h, so a row that was dropped is left out.
  void append_to(std::string& rows, uint64_t step) {
    if (header_.lack == Lack::kDropped) return;
    if (header_.lack != Lack::kNone) ns_.clear();
    header_.step = step;
    header_.regions = static_cast<uint16_t>(ns_.size());
    header_.value_bytes = header_.lack == Lack::kNone ? sizeof(int64_t) : 0;
    rows.append(reinterpret_cast<const char*>(&header_), sizeof header_);
    rows.append(reinterpret_cast<const char*>(ns_.data()), ns_.size() * sizeof(int64_t));
  }

 private:
  RowHeader header_{};
  std::vector<int64_t> ns_;
};

}  // namespace laggard::tree
