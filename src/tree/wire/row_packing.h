// How the rows of a Rows message lie in its slabs: in rounds, of which the nth has the nth step of
// each batch that is so long, by rising rank. So neighbouring ranks' rows of one step lie side by
// side. Pure functions, and objects for one thread.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "model/range.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

class RowOrder {
 public:
  struct Place {
    uint32_t batch;
    uint64_t step;
  };

  explicit RowOrder(const wire::Rows& message);

  // Empty after the last row.
  std::optional<Place> next() {
    if (next_ == places_.size()) start_round();
    if (places_.empty()) return std::nullopt;
    const int place = places_[next_++];
    return Place{static_cast<uint32_t>(place), message_.batches(place).first_step() + round_};
  }
  // Of the row that came last.
  uint32_t round() const { return round_; }

 private:
  void start_round();

  const wire::Rows& message_;
  std::vector<int> places_;  // Of the batches that have a row in this round.
  size_t next_ = 0;
  uint32_t round_ = 0;
};

// Appends a batch's rows of these steps as in model/row.h, leaving out those that were dropped.
using RowReader = std::function<void(uint32_t batch, StepRange steps, std::string& rows)>;

// Fills in the slabs of `message`, whose batches are complete. Returns the number of rows.
size_t pack_rows(const RowReader& read, wire::Rows& message);

// Of a packed table of regions. Never zero.
uint32_t digest_of_table(std::string_view table);

}  // namespace laggard::tree
