#include "salvage/heard_rows.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "model/packed_regions.h"
#include "salvage/loose_ring.h"
#include "salvage/seal_host.h"
#include "tree/census/whereabouts.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using tree::Field;
using tree::HeardProcess;
using tree::TileBuffer;

constexpr net::Time kBetweenLooks = 1s;

uint64_t end_of_rows(const HeardProcess& process) {
  return std::min(process.next_step, process.recorded);
}

bool is_only_here(const HeardProcess& process, const TileBuffer& tile, net::Time now) {
  return process.host && process.table && !process.is_in_touch(now) &&
         !process.was_heard_from_segment && end_of_rows(process) > tile.released();
}

bool has_two_stores_elsewhere(const net::Cluster& cluster, uint32_t self) {
  return std::ranges::any_of(cluster.stores, [&](const net::Address& store) {
    const auto is_beside = std::bind_front(tree::share_a_host, store);
    return !is_beside(cluster.aggregators[self]) &&
           std::ranges::count_if(cluster.stores, is_beside) > 1;
  });
}

// A row that has no values must still take up its time, or a tick would read as one of zeros.
LoosePiece piece_of(const tree::RowRun& run, uint32_t place, const HeardProcess& process,
                    uint64_t step) {
  LoosePiece piece;
  if (!run.slab) {
    const auto said = process.lacks.find(step);
    piece.lack = said != process.lacks.end() ? said->second : Lack::kDropped;
    return piece;
  }
  const uint32_t row = run.first_row + (place - run.places.first);
  piece.label = run.slab.field(Field::kLabel).at(row);
  piece.end_unix_ns = run.slab.field(Field::kEndUnixNs).at(row);
  piece.end_ns = run.slab.field(Field::kWallNs).at(row);
  piece.unbalanced = run.slab.field(Field::kUnbalanced).at(row);
  piece.ns.resize(run.slab.field(Field::kRegions).at(row));
  for (size_t region = 0; region < std::min<size_t>(piece.ns.size(), run.slab.regions()); ++region)
    piece.ns[region] = run.slab.values(region).at(row);
  return piece;
}

// Steps have no place on the run's clock, so nothing can cut them into ticks.
void add_step(LoosePiece piece, const Schedule& schedule, uint64_t step, Unsaved& rows) {
  if (!schedule.is_own(step)) return;
  piece.step = schedule.mark_of(step).own_steps;
  piece.begins_step = piece.ends_step = true;
  piece.begin_ns = rows.end_ns;
  piece.end_ns += rows.end_ns;
  rows.own_steps = piece.step + 1;
  rows.end_ns = piece.end_ns;
  rows.end_unix_ns = std::max(rows.end_unix_ns, piece.end_unix_ns);
  rows.pieces.push_back(std::move(piece));
}

// A tick is one piece, which fits no shorter ones.
void add_tick(LoosePiece piece, const Schedule& schedule, uint64_t step, Unsaved& rows) {
  const Mark begin = schedule.mark_of(step);
  const int64_t end_ns = schedule.mark_of(step + 1).ns;
  piece.begin_ns = begin.ns != 0 ? begin.ns : end_ns - std::max<int64_t>(piece.end_ns, 1);
  piece.end_ns = end_ns;
  piece.tick_level = schedule.tick_level;
  piece.step = rows.own_steps =
      std::max({rows.own_steps, begin.own_steps, static_cast<uint64_t>(piece.label)});
  if (begin.ns == 0) {  // It follows the last saved step.
    rows.pieces.push_back({.step = begin.own_steps,
                           .begin_ns = piece.begin_ns,
                           .end_ns = piece.begin_ns,
                           .begins_step = true,
                           .tick_level = schedule.tick_level});
  }
  rows.end_unix_ns =
      piece.lack == Lack::kNone ? piece.end_unix_ns : rows.end_unix_ns + (end_ns - rows.end_ns);
  rows.end_ns = end_ns;
  rows.pieces.push_back(std::move(piece));
}

void describe(const HeardProcess& process, const TileBuffer& tile, LooseRing& ring) {
  const tree::wire::Observation& seen = process.observed();
  ring.regions = pack_regions(*process.table);
  ring.executable = seen.executable();
  ring.group = seen.group();
  for (int region = 0; region < std::min(seen.calls_size(), seen.shortest_call_ns_size()); ++region)
    ring.region_calls.push_back(
        {seen.calls(region), static_cast<int64_t>(seen.shortest_call_ns(region))});
  ring.facts.open_region = tree::kUnknownPlace;
  ring.facts.opened_unix_ns = process.opened_unix_ns;
  ring.facts.capacity_rows = std::max<size_t>(process.ring_rows, ring.contents.pieces.size());
  const Schedule& schedule = tile.lives().schedule();
  Unsaved& rows = ring.contents;
  rows.has_freed = tile.released() > 0;
  rows.released_steps = schedule.mark_of(tile.released()).own_steps;
  if (!schedule.by_clock()) return;
  rows.base_ns = 0;
  rows.opened_ns = process.opened_ns.value_or(rows.pieces.front().begin_ns);
  ring.facts.pace = {.windows = Windows::kClock,
                     .last_step_end_ns = rows.opened_ns,
                     .last_call_ns = rows.end_ns,
                     .known_ns = rows.end_ns,
                     .steps = rows.own_steps};
}

// By place in the tile.
std::map<uint32_t, LooseRing> silent_rings(const TileBuffer& tile, net::Time now) {
  std::map<uint32_t, LooseRing> rings;
  const std::span<const HeardProcess> processes = tile.lives().processes();
  const Schedule& schedule = tile.lives().schedule();
  uint64_t end = 0;
  for (const HeardProcess& process : processes) {
    if (is_only_here(process, tile, now)) end = std::max(end, end_of_rows(process));
  }
  for (uint64_t step = tile.released(); step < end; ++step) {
    const std::optional<tree::TileView> view = tile.view({step, 1});
    if (!view) break;
    for (const tree::RowRun& run : view->runs_of(step)) {
      for (uint32_t place = run.places.first; place < run.places.end(); ++place) {
        const HeardProcess& process = processes[place];
        if (!is_only_here(process, tile, now) || step >= end_of_rows(process)) continue;
        (schedule.by_clock() ? add_tick : add_step)(piece_of(run, place, process, step), schedule,
                                                    step, rings[place].contents);
      }
    }
  }
  for (auto& [place, ring] : rings) describe(processes[place], tile, ring);
  return rings;
}

}  // namespace

std::string seal_silent_ranks(std::span<const TileBuffer* const> tiles, net::Time now,
                              const segment::Origin& origin, uint32_t ranks) {
  std::map<uint32_t, LooseRing> by_rank;
  segment::Origin of_host = origin;
  for (const TileBuffer* tile : tiles) {
    for (auto& [place, ring] : silent_rings(*tile, now)) {
      const std::string& host = *tile->lives().processes()[place].host;
      if (by_rank.empty()) of_host.set_host(host);
      if (host != of_host.host()) continue;  // A segment is of one host.
      ring.facts.rank = tile->ranks().first + place;
      ring.facts.ranks = ranks;
      by_rank.emplace(ring.facts.rank, std::move(ring));
    }
  }
  if (by_rank.empty()) return {};
  segment::Sealer sealer(of_host);
  for (auto& [rank, ring] : by_rank) sealer.add(ring);
  return sealer.seal();
}

void HeardRows::tend(const tree::OwnedNodes& nodes, const tree::Plan& plan,
                     const net::Cluster& cluster, uint32_t self) {
  const net::Time now = io_.now();
  if (file_.empty() || now < due_at_) return;
  due_at_ = now + kBetweenLooks;
  if (ends_on_disk_ == 0 && !has_two_stores_elsewhere(cluster, self)) return;
  const std::vector<const TileBuffer*> tiles = nodes.tiles();
  uint64_t ends = 0;
  for (const TileBuffer* tile : tiles) {
    for (const HeardProcess& process : tile->lives().processes())
      ends += is_only_here(process, *tile, now) ? end_of_rows(process) : 0;
  }
  if (ends == ends_on_disk_) return;

  segment::Origin origin;
  origin.set_run(cluster.run);
  origin.set_identity(cluster.run_identity);
  origin.set_aggregators(net::digest_of(cluster.aggregators));  // As an agent that was stopped.
  due_at_ = net::kNoDeadline;
  net::offload_fallible(
      io_,
      [file = file_, bytes = seal_silent_ranks(tiles, now, origin, plan.tiling().ranks)] {
        if (bytes.empty()) return void(fs::remove(file));
        fs::create_directory(file.parent_path());
        write_segment_file(file.parent_path(), file.filename(), bytes);
      },
      [this, ends](const std::string& failure) {
        due_at_ = io_.now() + kBetweenLooks;
        if (!failure.empty()) return spdlog::warn("cannot keep a silent host's rows: {}", failure);
        ends_on_disk_ = ends;
      });
}

}  // namespace laggard::salvage
