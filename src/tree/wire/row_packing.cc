#include "tree/wire/row_packing.h"

#include <algorithm>

#include "model/row.h"
#include "tree/wire/slab.h"

#include "format/record.h"

namespace laggard::tree {

namespace {

// A ring is read for several steps at once, since each visit begins with cache misses. So many rows
// can wait in a core's own cache for their rounds.
constexpr size_t kRowsInHand = 2048;

// Appends a batch's rows to `bytes`, and says where each begins, unless it was dropped.
void read_batch(const RowReader& read, uint32_t batch, StepRange steps, std::string& bytes,
                std::span<size_t> starts) {
  size_t start = bytes.size();
  read(batch, steps, bytes);
  while (start < bytes.size()) {
    const auto& header = reinterpret_cast<const RowHeader&>(bytes[start]);
    if (steps.contains(header.step)) starts[header.step - steps.first] = start;
    start += header.row_bytes();
  }
}

}  // namespace

RowOrder::RowOrder(const wire::Rows& message) : message_(message) {
  for (int place = 0; place < message.batches_size(); ++place) {
    if (message.batches(place).steps() > 0) places_.push_back(place);
  }
  const auto rank = [&](int place) { return message.batches(place).rank(); };
  if (!std::ranges::is_sorted(places_, {}, rank)) std::ranges::stable_sort(places_, {}, rank);
}

void RowOrder::start_round() {
  next_ = 0;
  ++round_;
  std::erase_if(places_, [this](int place) { return message_.batches(place).steps() == round_; });
}

size_t pack_rows(const RowReader& read, wire::Rows& message) {
  size_t count = 0;
  uint64_t all_rounds = 0;
  for (const wire::Rows::Batch& batch : message.batches()) {
    count += batch.steps();
    all_rounds = std::max<uint64_t>(all_rounds, batch.steps());
  }
  if (count == 0) return 0;
  const uint64_t rounds = std::clamp<uint64_t>(kRowsInHand / message.batches_size(), 1, all_rounds);
  std::string& slabs = *message.mutable_slabs();
  RowHeader dropped{};
  dropped.lack = Lack::kDropped;
  std::string bytes;  // Begins with a row that stands for all dropped ones.
  std::vector<size_t> by_batch, in_order;
  RowOrder order(message);
  for (uint64_t round = 0; round < all_rounds; round += rounds) {
    bytes.assign(reinterpret_cast<const char*>(&dropped), sizeof dropped);
    by_batch.assign(message.batches_size() * rounds, 0);
    size_t in_hand = 0;
    for (uint32_t place = 0; const wire::Rows::Batch& batch : message.batches()) {
      const StepRange steps =
          StepRange{batch.first_step(), batch.steps()}.within({batch.first_step() + round, rounds});
      if (steps.count > 0)
        read_batch(read, place, steps, bytes, std::span(by_batch).subspan(place * rounds));
      in_hand += steps.count;
      ++place;
    }
    if (round == 0) slabs.reserve(bytes.size() / in_hand * count);
    for (; in_hand > 0; in_hand -= in_order.size()) {
      in_order.resize(std::min<size_t>(in_hand, kSlabRows));
      for (size_t& start : in_order) {
        const uint32_t batch = order.next().value().batch;
        start = by_batch[batch * rounds + order.round() - round];
      }
      append_slab(bytes, in_order, slabs);
    }
  }
  return count;
}

uint32_t digest_of_table(std::string_view table) {
  return static_cast<uint32_t>(format::checksum(table)) | 1;
}

}  // namespace laggard::tree
