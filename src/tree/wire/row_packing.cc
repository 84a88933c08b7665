#include "tree/wire/row_packing.h"

#include <algorithm>
#include <cstring>

#include "model/row.h"
#include "tree/wire/slab.h"

namespace laggard::tree {

namespace {

// A ring is read for several steps at once, since each visit begins with cache misses. So many rows
// can wait in a core's own cache for their rounds.
constexpr size_t kRowsInHand = 2048;

// The rows of some rounds of a message.
class RowsInHand {
 public:
  RowsInHand(const RowReader& read, const wire::Rows& message) : read_(read), message_(message) {}

  std::string_view bytes() const { return bytes_; }
  size_t start_of(RowOrder::Place place) const {
    const uint64_t round = place.step - first_steps_[place.batch];
    return starts_[place.batch * rounds_ + round];
  }

  // Returns the number of rows, dropped ones included.
  size_t read(uint64_t first_round, uint64_t rounds) {
    RowHeader dropped{};
    dropped.lack = Lack::kDropped;
    bytes_.assign(reinterpret_cast<const char*>(&dropped), sizeof dropped);
    rounds_ = rounds;
    starts_.assign(message_.batches_size() * rounds, 0);
    first_steps_.clear();
    size_t count = 0;
    for (uint32_t place = 0; const wire::Rows::Batch& batch : message_.batches()) {
      const StepRange steps = StepRange{batch.first_step(), batch.steps()}.within(
          {batch.first_step() + first_round, rounds});
      first_steps_.push_back(steps.first);
      if (steps.count > 0) read_batch(place, steps);
      count += steps.count;
      ++place;
    }
    return count;
  }

 private:
  void read_batch(uint32_t batch, StepRange steps) {
    size_t start = bytes_.size();
    read_(batch, steps, bytes_);
    while (start < bytes_.size()) {
      const auto& header = reinterpret_cast<const RowHeader&>(bytes_[start]);
      if (steps.contains(header.step)) starts_[batch * rounds_ + header.step - steps.first] = start;
      start += header.row_bytes();
    }
  }

  const RowReader& read_;
  const wire::Rows& message_;
  uint64_t rounds_ = 0;
  std::string bytes_;           // Begins with a row that stands for all dropped ones.
  std::vector<size_t> starts_;  // For each batch and round.
  std::vector<uint64_t> first_steps_;
};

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
  RowsInHand rows(read, message);
  std::vector<size_t> starts;
  RowOrder order(message);
  for (uint64_t round = 0; round < all_rounds; round += rounds) {
    const size_t in_hand = rows.read(round, rounds);
    if (round == 0) slabs.reserve(rows.bytes().size() / in_hand * count);
    for (size_t left = in_hand; left > 0; left -= starts.size()) {
      starts.resize(std::min<size_t>(left, kSlabRows));
      for (size_t& start : starts) start = rows.start_of(order.next().value());
      append_slab(rows.bytes(), starts, slabs);
    }
  }
  return count;
}

}  // namespace laggard::tree
