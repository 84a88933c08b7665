#include "salvage/heard_rows.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/packed_regions.h"
#include "segment/segment_ring.h"
#include "tree/schedule/pace.h"
#include "tree/wire/row_packing.h"

namespace laggard::salvage {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kLevel = 5;
constexpr int64_t kTickNs = tick_ns_at(kLevel);
constexpr int64_t kStartNs = kRunClockOriginNs + 1000 * kTickNs;
constexpr uint64_t kRows = 10;
constexpr uint64_t kDropped = 6;  // The row of that place.

// Rank 1 of two has sent ten rows from `first` on, long ago. Rank 0 is in touch.
struct Leaf {
  Leaf(const Schedule& schedule, uint64_t first) : schedule(schedule), first(first) {
    tile.release(first);
    hear(0, 1h);
    hear(1, 0s);
  }

  void read(StepRange steps, std::string& rows) const {
    for (uint64_t step = steps.first; step < steps.end(); ++step) {
      if (step == first + kDropped) continue;
      const uint32_t values[] = {static_cast<uint32_t>(1000 + step), 7};
      const bool is_part = schedule.by_clock() && schedule.mark_of(step).ns == 0;
      const RowHeader row{.step = step,
                          .label = static_cast<int64_t>(100 + 3 * step),
                          .end_unix_ns = static_cast<int64_t>(step + 1) * kTickNs,
                          .wall_ns = is_part ? kTickNs / 3 : kTickNs,
                          .regions = 2,
                          .value_bytes = sizeof values[0],
                          .lack = Lack::kNone,
                          .unbalanced = 1};
      rows.append(reinterpret_cast<const char*>(&row), sizeof row);
      rows.append(reinterpret_cast<const char*>(values), sizeof values);
    }
  }

  void hear(uint32_t rank, net::Time at) {
    std::vector<Region> regions(2);
    regions[0].name.push_back('a');
    regions[1].name.push_back('b');
    tree::wire::Rows rows;
    rows.set_host(fmt::format("n{}", rank));
    rows.add_tables(pack_regions(regions));
    *rows.mutable_schedule() = tree::to_wire(schedule);
    tree::wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(rank);
    batch.set_opened_unix_ns(1);
    batch.set_opened_ns(kStartNs - 100 * kTickNs);
    batch.set_first_step(first);
    batch.set_steps(kRows);
    batch.set_recorded(first + kRows);
    tree::pack_rows([&](uint32_t, StepRange steps, std::string& into) { read(steps, into); }, rows);
    tree::wire::Credit credit;
    tile.take(rows, at, credit);
  }

  segment::Segment::Shared seal() const {
    return segment::Segment::of_bytes(std::make_shared<const std::string>(
        seal_silent_ranks(std::vector{&tile}, 1h, segment::Origin(), 2)));
  }

  const Schedule schedule;
  const uint64_t first;
  tree::TileBuffer tile{{0, 2}, tree::Plan(1), schedule};
};

Schedule ticks_after(uint64_t steps) {
  return {.kind = Schedule::Kind::kClock,
          .first_step = steps,
          .begin = {steps, 0},
          .first_end = {steps, kStartNs},
          .tick_level = kLevel};
}

TEST(HeardRows, GiveTheRowsThatWereSentAndAwaitMore) {
  const std::pair<Schedule, uint64_t> cases[] = {
      {{}, 0}, {{}, 64}, {ticks_after(0), 0}, {ticks_after(20), 20}, {ticks_after(20), 84}};
  for (const auto& [schedule, first] : cases) {
    SCOPED_TRACE(testing::Message() << schedule.by_clock() << " from " << first);
    const Leaf leaf(schedule, first);
    const segment::Segment::Shared segment = leaf.seal();
    ASSERT_EQ(segment->head().processes_size(), 1);
    EXPECT_EQ(segment->origin().host(), "n1");
    segment::SegmentRing ring(segment, 0);
    ring.follow(schedule, 0);
    ring.release(first);
    EXPECT_EQ(ring.rank(), 1);
    EXPECT_EQ(ring.state(), ProcessState::kRunning);
    ASSERT_EQ(ring.status().steps, first + kRows);
    std::string sent, kept;
    leaf.read({first, kRows}, sent);
    ring.read(first, first + kRows, kept);
    EXPECT_EQ(kept, sent);
    // They must not be taken for a sign that the stores have lost windows.
    const segment::stored::Process::Freed freed = segment->head().processes(0).freed();
    const Mark mark = schedule.mark_of(first);
    EXPECT_TRUE(mark.ns != 0 ? freed.ns() == mark.ns : freed.own_steps() == mark.own_steps);
  }
}

TEST(HeardRows, InventNoTickThatWasSettled) {
  for (const uint64_t earlier : {20, 40}) {
    segment::SegmentRing ring(Leaf(ticks_after(20), 84).seal(), 0);
    ring.follow(ticks_after(20), 0);
    std::string rows;
    ring.read(earlier, 84, rows);
    EXPECT_EQ(rows, "");
  }
}

}  // namespace
}  // namespace laggard::salvage
