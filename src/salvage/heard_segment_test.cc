#include "salvage/heard_segment.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/packed_regions.h"
#include "tree/wire/row_packing.h"

namespace laggard::salvage {
namespace {

using namespace std::chrono_literals;
namespace wire = tree::wire;

constexpr uint32_t kLevel = 5;
constexpr int64_t kTickNs = tick_ns_at(kLevel);
constexpr int64_t kStartNs = kRunClockOriginNs + 1000 * kTickNs;
constexpr uint64_t kRows = 10;
constexpr uint64_t kDropped = 6;  // The row of that place.

Schedule ticks_after(uint64_t steps) {
  return {.kind = Schedule::Kind::kClock,
          .first_step = steps,
          .begin = {steps, 0},
          .first_end = {steps, kStartNs},
          .tick_level = kLevel};
}

// An aggregator that has the only tile of a run of two ranks.
class Leaf final : public net::Io, public tree::Outbox {
 public:
  Leaf(const Schedule& schedule, uint64_t released) {
    wire::Plan first;
    first.set_epoch(1);
    first.set_ranks(2);
    first.set_tile_ranks(2);
    first.set_fan_in(2);
    first.set_released(released);
    *first.mutable_schedule() = tree::to_wire(schedule);
    nodes_.follow_plan(plan_.learn(first));
  }

  // Rank 1 sends ten rows, of which its ring has dropped one.
  void hear(bool has_ended) {
    std::vector<Region> regions(2);
    regions[0].name.push_back('a');
    regions[1].name.push_back('b');
    wire::Rows rows;
    rows.set_host("n1");
    rows.add_tables(pack_regions(regions));
    *rows.mutable_schedule() = plan_.wire().schedule();
    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(1);
    batch.set_opened_unix_ns(1);
    batch.set_clock_error_ms(70);
    batch.set_opened_ns(kStartNs - 100 * kTickNs);
    batch.set_first_step(plan_.released());
    batch.set_steps(kRows);
    batch.set_recorded(plan_.released() + kRows);
    if (has_ended) {
      batch.set_state(wire::Rows::FINISHED);
      batch.mutable_ending()->add_tail_ns(55);
    }
    tree::pack_rows([&](uint32_t, StepRange steps, std::string& into) { read(steps, into); }, rows);
    nodes_.take_rows(rows);
  }

  segment::Segment::Shared seal() {
    segment::Origin origin;
    origin.set_host("n1");
    return segment::Segment::of_bytes(std::make_shared<const std::string>(
        seal_heard_rows(tile(), std::array{1U}, origin, 2, /*settled_steps=*/0)));
  }
  void take(const segment::Segment::Shared& segment) { give_heard_rows(segment, plan_, nodes_); }

  const tree::HeardProcess& rank() const { return *nodes_.process_of(1); }
  wire::Progress progress() { return tile().lives().progress(now()); }

  // All of each row that it has of rank 1.
  std::vector<std::string> rows() {
    std::vector<std::string> rows;
    for (uint64_t step = plan_.released(); step < rank().next_step; ++step) {
      std::vector<int64_t> ns;
      const tree::TileBuffer::Slot& slot = tile().slot(step, 1);
      const RowHeader row = slot.slab ? slot.read(ns) : RowHeader{};
      rows.push_back(!slot.slab
                         ? "none"
                         : fmt::format("{} {} {} {}: {} {}", row.label, row.end_unix_ns / kTickNs,
                                       row.wall_ns / kTickNs, row.unbalanced, ns.at(0), ns.at(1)));
    }
    return rows;
  }

  net::Time now() override { return 1h; }
  uint64_t random() override { return 0; }
  void send(const net::Address&, net::Service, net::Bytes) override {}
  void offload(std::function<void()>, std::function<void()>) override {}
  void to_aggregator(uint32_t, wire::Message) override {}

 private:
  tree::TileBuffer& tile() { return *nodes_.held_rows().front(); }

  void read(StepRange steps, std::string& rows) const {
    for (uint64_t step = steps.first; step < steps.end(); ++step) {
      if (step == plan_.released() + kDropped) continue;
      const uint32_t values[] = {static_cast<uint32_t>(1000 + step), 7};
      const RowHeader row{.step = step,
                          .label = static_cast<int64_t>(100 + 3 * step),
                          .end_unix_ns = static_cast<int64_t>(step + 1) * kTickNs,
                          .wall_ns = kTickNs,
                          .regions = 2,
                          .value_bytes = sizeof values[0],
                          .lack = Lack::kNone,
                          .unbalanced = 1};
      rows.append(reinterpret_cast<const char*>(&row), sizeof row);
      rows.append(reinterpret_cast<const char*>(values), sizeof values);
    }
  }

  tree::Plan plan_{1};
  tree::OwnedNodes nodes_{*this, *this, plan_, 0};
};

segment::Segment::Shared copy_of(const Schedule& schedule, uint64_t first, bool has_ended = false) {
  Leaf holder(schedule, first);
  holder.hear(has_ended);
  return holder.seal();
}

TEST(HeardSegment, GivesANewLeafTheRowsThatWereSentAndNoSignOfLife) {
  const Schedule back{.kind = Schedule::Kind::kBackToSteps,
                      .first_step = 30,
                      .begin = {20, kStartNs},
                      .first_end = {45, 0}};
  const std::pair<Schedule, uint64_t> cases[] = {
      {{}, 0},   {{}, 64}, {ticks_after(0), 0}, {ticks_after(20), 20}, {ticks_after(20), 84},
      {back, 30}};
  for (const auto& [schedule, first] : cases) {
    SCOPED_TRACE(testing::Message() << schedule.by_clock() << " from " << first);
    Leaf holder(schedule, first), leaf(schedule, first);
    holder.hear(/*has_ended=*/false);
    const segment::Segment::Shared segment = holder.seal();
    leaf.take(segment);
    ASSERT_EQ(leaf.rows().size(), kRows);
    EXPECT_EQ(leaf.rows(), holder.rows());
    EXPECT_EQ(*leaf.rank().host, "n1");
    EXPECT_EQ(leaf.rank().opened_ns, holder.rank().opened_ns);
    EXPECT_EQ(leaf.rank().clock_error_ms, 70);
    EXPECT_EQ(leaf.rank().state, wire::Rows::RUNNING);
    EXPECT_EQ(leaf.progress().silent(), 2);
    // It must not be taken for a sign that the stores have lost windows.
    EXPECT_FALSE(segment->head().processes(0).has_freed());
  }
}

TEST(HeardSegment, TellsAnEndThatCameWithAllRows) {
  Leaf leaf({}, 4);
  leaf.take(copy_of({}, 0, /*has_ended=*/true));
  EXPECT_EQ(leaf.rank().state, wire::Rows::FINISHED);
  EXPECT_EQ(leaf.rank().recorded, kRows);
  EXPECT_EQ(leaf.rank().end->tail_ns(0), 55);
}

TEST(HeardSegment, InventsNoRowThatWasSettledBeforeIt) {
  for (const uint64_t earlier : {20, 40}) {
    Leaf leaf(ticks_after(20), earlier);
    leaf.take(copy_of(ticks_after(20), 84));
    EXPECT_TRUE(leaf.rows().empty());
    EXPECT_FALSE(leaf.progress().has_offer());
  }
}

TEST(HeardSegment, AddsUpToLongerTicksAsFarAsThoseAreWhole) {
  Schedule longer = ticks_after(20);
  longer.tick_level = kLevel + 1;
  Leaf leaf(longer, 21);
  leaf.take(copy_of(ticks_after(20), 20));
  // The next has a part that was dropped, which a host that returns may yet give.
  EXPECT_EQ(leaf.rows(), (std::vector<std::string>{"166 23 2 2: 2043 14", "172 25 2 2: 2047 14"}));
}

TEST(HeardSegment, OffersItsOwnScheduleInPlaceOfOneThatCutsElsewhere) {
  Schedule shorter = ticks_after(20);
  shorter.tick_level = kLevel - 1;
  shorter.first_end.ns -= kTickNs / 2;
  const std::pair<Schedule, Schedule> cases[] = {
      {ticks_after(20), {}}, {ticks_after(20), shorter}, {{}, ticks_after(20)}};
  for (const auto& [cut, planned] : cases) {
    Leaf leaf(planned, 20);
    leaf.take(copy_of(cut, 20));
    EXPECT_TRUE(leaf.rows().empty());
    EXPECT_EQ(tree::schedule_of(leaf.progress().offer().schedule()), cut);
    EXPECT_EQ(leaf.progress().offer().whole_end(), 20 + kRows);
  }
}

}  // namespace
}  // namespace laggard::salvage
