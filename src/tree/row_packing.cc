#include "tree/row_packing.h"

#include <algorithm>

#include "model/row.h"
#include "tree/slab.h"

namespace laggard::tree {

RowOrder::RowOrder(const wire::Rows& message) {
  batches_.reserve(message.batches_size());
  for (uint32_t place = 0; const wire::Rows::Batch& batch : message.batches()) {
    if (batch.steps() > 0) {
      batches_.push_back({batch.rank(), place, batch.first_step(), batch.steps()});
    }
    ++place;
  }
  if (!std::ranges::is_sorted(batches_, {}, &Batch::rank)) {
    std::ranges::stable_sort(batches_, {}, &Batch::rank);
  }
}

void RowOrder::start_round() {
  next_ = 0;
  ++round_;
  std::erase_if(batches_, [this](const Batch& batch) { return batch.steps == round_; });
}

size_t pack_rows(const RowReader& read, wire::Rows& message) {
  RowHeader dropped{};
  dropped.lack = Lack::kDropped;
  size_t count = 0;
  for (const wire::Rows::Batch& batch : message.batches()) count += batch.steps();
  std::string& slabs = *message.mutable_slabs();
  std::string rows;
  std::vector<size_t> starts;
  RowOrder order(message);
  for (size_t rows_left = count; rows_left > 0; rows_left -= starts.size()) {
    rows.clear();
    starts.resize(std::min<size_t>(rows_left, kSlabRows));
    for (size_t& start : starts) {
      start = rows.size();
      read(order.next().value(), rows);
      if (rows.size() == start)
        rows.append(reinterpret_cast<const char*>(&dropped), sizeof dropped);
    }
    if (slabs.empty()) slabs.reserve(rows.size() / starts.size() * rows_left);
    append_slab(rows, starts, slabs);
  }
  return count;
}

}  // namespace laggard::tree
