#include "tree/wire/row_packing.h"

#include <gtest/gtest.h>

#include "model/row.h"
#include "tree/wire/slab.h"

namespace laggard::tree {
namespace {

bool is_dropped(uint32_t batch, uint64_t step) { return (batch + step) % 7 == 0; }
int64_t value_of(uint32_t batch, uint64_t step) {
  return static_cast<int64_t>(1000 * step + batch);
}

void read_rows(uint32_t batch, StepRange steps, std::string& rows) {
  for (uint64_t step = steps.first; step < steps.end(); ++step) {
    if (is_dropped(batch, step)) continue;
    const RowHeader header{step, 0, 0, 0, 1, sizeof(int64_t), Lack::kNone, 0};
    const int64_t ns = value_of(batch, step);
    rows.append(reinterpret_cast<const char*>(&header), sizeof header);
    rows.append(reinterpret_cast<const char*>(&ns), sizeof ns);
  }
}

TEST(RowPacking, PutsEachRowOfUnevenBatchesWhereTheOrderSays) {
  for (const uint32_t batches : {2, 300, 2500}) {
    wire::Rows message;
    size_t rows = 0;
    for (uint32_t place = 0; place < batches; ++place) {
      wire::Rows::Batch& batch = *message.add_batches();
      batch.set_rank(batches - place);
      batch.set_first_step(place % 5);
      batch.set_steps(place * 11 % 23);
      rows += batch.steps();
    }
    ASSERT_EQ(pack_rows(read_rows, message), rows);

    RowOrder order(message);
    for (std::string_view rest = message.slabs(); !rest.empty();) {
      const Slab slab = Slab::take(rest).value();
      for (uint32_t row = 0; row < slab.rows(); ++row) {
        const auto [batch, step] = order.next().value();
        const bool dropped = is_dropped(batch, step);
        ASSERT_EQ(static_cast<Lack>(slab.field(Field::kLack).at(row)),
                  dropped ? Lack::kDropped : Lack::kNone);
        ASSERT_EQ(slab.values(0).at(row), dropped ? 0 : value_of(batch, step));
      }
    }
    EXPECT_FALSE(order.next());
  }
}

}  // namespace
}  // namespace laggard::tree
