#include "tree/row_packing.h"

#include <algorithm>
#include <cstring>

#include "model/row.h"
#include "tree/slab.h"

namespace laggard::tree {
namespace {

// Null if the row of `step` was dropped.
const char* take_row(std::string_view& rows, uint64_t step) {
  RowHeader header{};
  if (rows.empty()) return nullptr;
  std::memcpy(&header, rows.data(), sizeof header);
  if (header.step != step) return nullptr;
  const char* const row = rows.data();
  rows.remove_prefix(header.row_bytes());
  return row;
}

}  // namespace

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

void pack_rows(std::string_view rows, std::span<const size_t> ends, wire::Rows& message) {
  std::vector<std::string_view> unpacked;
  unpacked.reserve(ends.size());
  for (size_t begin = 0; const size_t end : ends) {
    unpacked.push_back(rows.substr(begin, end - begin));
    begin = end;
  }
  std::string& slabs = *message.mutable_slabs();
  slabs.reserve(rows.size());
  std::vector<const char*> slab;
  for (RowOrder order(message); const auto place = order.next();) {
    slab.push_back(take_row(unpacked[place->batch], place->step));
    if (slab.size() < kSlabRows) continue;
    append_slab(slab, slabs);
    slab.clear();
  }
  if (!slab.empty()) append_slab(slab, slabs);
}

}  // namespace laggard::tree
