#include "support/rows_to_trace.h"

#include <cstring>

#include "format/file_log.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/packed_regions.h"
#include "tree/leaf/tile_task.h"
#include "tree/merge.h"
#include "tree/wire/plan.h"
#include "tree/wire/row_packing.h"

namespace laggard::testing {
namespace {

constexpr int64_t kOpenedUnixNs = 1'800'000'000'000'000'000;

std::string make_row(const FakeProcess& process, uint64_t step) {
  const auto ended = static_cast<int64_t>(step + 1);
  RowHeader header{};
  header.step = step;
  header.label = process.marks_steps ? ended : 0;
  header.end_unix_ns = kOpenedUnixNs + process.clock_error_ns + ended * process.step_ns;
  if (step >= process.paused_step) header.end_unix_ns += process.pause_ns;
  header.wall_ns = process.step_ns + (step == process.paused_step ? process.pause_ns : 0);
  header.regions = process.regions.size();
  header.value_bytes = sizeof(int64_t);
  std::string row(header.row_bytes(), '\0');
  std::memcpy(row.data(), &header, sizeof header);
  for (size_t place = 0; place < process.regions.size(); ++place) {
    const int64_t ns = process.ns(step, place);
    std::memcpy(&row[sizeof header + place * sizeof ns], &ns, sizeof ns);
  }
  return row;
}

}  // namespace

RowsToTrace::RowsToTrace(std::vector<FakeProcess> processes, uint64_t budget_bytes,
                         uint64_t expected_steps)
    : processes(std::move(processes)) {
  header_.set_ranks(this->processes.size());
  header_.set_tile_ranks(4);
  header_.set_fan_in(2);
  header_.set_budget_bytes(budget_bytes);
  header_.set_expected_steps(expected_steps);
  header_.set_window_error_ppm(ErrorBounds{}.window_ppm);
  header_.set_region_error_ppm(ErrorBounds{}.region_ppm.value_or(0));
  format::Manifest manifest;
  *manifest.mutable_header() = header_;
  append(manifest);
}

tree::BlockJob::Next RowsToTrace::add_block(uint64_t steps, tree::BlockOrder order) {
  order.steps = {ledger_.next_step(), steps};
  tree::BlockJob job(header_, ledger_, order);
  tree::BlockJob::Next next = job.start();
  while (const auto* task = std::get_if<tree::wire::Task>(&next)) {
    next = job.take(answer(*task, format::tiling_of(header_).top()));
  }
  if (const auto* record = std::get_if<tree::BlockJob::Record>(&next)) {
    append(record->manifest, record->body);
  }
  return next;
}

tree::wire::Result RowsToTrace::answer(tree::wire::Task task, TreeNode node) const {
  const Tiling tiling = format::tiling_of(header_);
  *task.mutable_node() = tree::to_wire(node);
  if (node.level == 0) {
    const uint64_t first = task.block().first_step();
    return do_tile_task(task, view(tiling.ranks_of(node), {first, task.end_step() - first}));
  }
  std::vector<tree::wire::Result> children;
  for (const TreeNode child : tiling.children(node)) children.push_back(answer(task, child));
  return tree::join_results(task, children);
}

tree::TileView RowsToTrace::view(RankRange ranks, StepRange steps) const {
  tree::wire::Rows rows;
  for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
    const FakeProcess& fake = processes[rank];
    tree::wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(rank);
    batch.set_host(fake.host);
    batch.set_recorded(fake.finishes_after.value_or(steps.end()));
    if (fake.finishes_after) {
      batch.set_state(fake.dies_in ? tree::wire::Rows::DIED : tree::wire::Rows::FINISHED);
      *batch.mutable_ending() = format::to_message(fake.end);
    }
    if (fake.dies_in) batch.set_open_region(*fake.dies_in);
    batch.set_table(rows.tables_size());
    rows.add_tables(pack_regions(fake.regions));
    batch.set_opened_unix_ns(kOpenedUnixNs + fake.clock_error_ns);
    *batch.mutable_observation() = fake.observation;
    const StepRange recorded = steps.within({0, batch.recorded()});
    batch.set_first_step(recorded.first);
    batch.set_steps(recorded.count);
  }
  const auto read = [&](uint32_t batch, StepRange wanted, std::string& into) {
    for (uint64_t step = wanted.first; step < wanted.end(); ++step) {
      into += make_row(processes[ranks.first + batch], step);
    }
  };
  tree::pack_rows(read, rows);

  tree::wire::Plan settled;
  settled.set_version(1);
  settled.set_released(steps.first);
  settled.set_widest_block_steps(steps.count);
  tree::Plan plan(1);
  plan.learn(settled);
  tree::TileBuffer tile(ranks, plan);
  tree::wire::Credit credit;
  tile.take(std::move(rows), {}, credit);
  tile.take_roll(ledger_.roll());
  return tile.view(steps).value();
}

void RowsToTrace::append(const format::Manifest& manifest, std::string_view body) {
  const std::string record =
      format::make_record(previous_, manifest.SerializeAsString(), body, false);
  previous_ = format::read_header(record);
  bytes_->append(record);
  ledger_ = manifest.ledger();
  ledger_.set_bytes_before(bytes_->size());
}

query::Trace RowsToTrace::open() const { return query::Trace(format::open_memory_log(bytes_)); }

}  // namespace laggard::testing
