#include "sim/copy_watch.h"

#include <algorithm>

#include "sim/violation.h"
#include "store/protocol.h"
#include "tree/aggregator.h"

namespace laggard::sim {
namespace {

constexpr Time kBetweenLooks = 500ms;
// A holder needs so long to find that a rank is silent, and to get its copy to the leaf.
constexpr Time kTimeToPassOn = 8s;

// The steps of `cut` from the one that begins at `begin` to the one that ends at `end`.
StepRange steps_between(const Schedule& cut, Mark begin, Mark end) {
  const uint64_t first = begin == cut.begin ? cut.first_step : cut.steps_at(begin);
  const uint64_t next = cut.steps_at(end);
  const bool fits = first < next && cut.mark_of(first) == begin && cut.mark_of(next) == end;
  return {first, fits ? next - first : 0};
}

}  // namespace

CopyWatch::CopyWatch(Deployment& deployment) : deployment_(deployment) { look(); }

void CopyWatch::look() {
  World& world = deployment_.world;
  for (const Machine* aggregator : deployment_.aggregators) look_at(*aggregator);
  for (const Machine& machine : world.machines()) {
    const uint64_t bytes = machine.disk ? machine.disk->size(deployment_.run_history.path()) : 0;
    if (log_reached_.empty() || bytes > log_reached_.rbegin()->first)
      log_reached_[bytes] = world.now() - kBetweenLooks;
  }
  world.after(kBetweenLooks, [this] { look(); });
}

void CopyWatch::look_at(const Machine& machine) {
  if (!machine.node()) return;
  const Holder holder{machine.id(), machine.life()};
  const Time now = last_seen_[holder] = deployment_.world.now();
  for (const tree::TileBuffer* tile : static_cast<tree::Aggregator*>(machine.node())->held_rows()) {
    const Schedule& cut = tile->lives().schedule();
    const std::string name = tree::to_wire(cut).SerializeAsString();
    for (uint32_t place = 0; place < tile->ranks().count; ++place) {
      Copy& copy = copies_[{tile->ranks().first + place, holder, name}];
      copy.cut = cut;
      const uint64_t seen = copy.held_since.empty() ? 0 : copy.held_since.rbegin()->first + 1;
      const uint64_t end = tile->lives().processes()[place].end_of_rows();
      for (uint64_t step = std::max(seen, tile->released()); step < end; ++step) {
        if (tile->slot(step, place).slab) copy.held_since[step] = now;
      }
    }
  }
}

bool CopyWatch::was_to_be_had(uint32_t rank, Mark begin, Mark end, Time calm_since,
                              Time due_at) const {
  for (auto entry = copies_.lower_bound({rank, {}, {}});
       entry != copies_.end() && std::get<0>(entry->first) == rank; ++entry) {
    const Copy& copy = entry->second;
    const StepRange steps = steps_between(copy.cut, begin, end);
    const auto first = copy.held_since.find(steps.first);
    const auto last = copy.held_since.find(steps.end() - 1);
    if (steps.count == 0 || first == copy.held_since.end() || last == copy.held_since.end() ||
        std::cmp_not_equal(std::distance(first, last) + 1, steps.count))
      continue;
    const Time able_until = std::min(due_at, last_seen_.at(std::get<1>(entry->first)));
    if (able_until - std::max(calm_since, last->second) >= kTimeToPassOn) return true;
  }
  return false;
}

// A gap names the ranks that any of its steps lacks, so one of them must lack the first.
void CopyWatch::check(const std::string& trace, Time calm_since) const {
  for (std::string_view rest = trace; !rest.empty();) {
    const auto written = log_reached_.upper_bound(trace.size() - rest.size());
    std::string_view bytes = rest;
    const format::RecordHead head = store::take_head(bytes).value();
    rest.remove_prefix(head.header.record_bytes());
    format::Manifest manifest;
    tree::wire::Schedule cut;
    require(manifest.ParseFromString(head.manifest) && cut.ParseFromString(manifest.ledger().cut()),
            "a manifest cannot be read");
    const Schedule schedule = tree::schedule_of(cut);
    // Salvage wrote the others, after every holder was killed.
    const Time due_at = written == log_reached_.end() ? deployment_.world.now() : written->second;
    for (const format::Gap& gap : manifest.block().gaps()) {
      const uint64_t step = gap.first_step();
      const bool is_for_lack =
          gap.cause() == format::Gap::MISSING || gap.cause() == format::Gap::HOST_LOST;
      bool lacks_some = !is_for_lack || gap.more_missing();
      for (const format::RankRange& ranks : gap.missing()) {
        for (uint32_t rank = ranks.first(); rank < ranks.first() + ranks.count(); ++rank) {
          lacks_some |= !was_to_be_had(rank, schedule.mark_of(step), schedule.mark_of(step + 1),
                                       calm_since, due_at);
        }
      }
      require(lacks_some || gap.missing().empty(),
              "step {} is a gap, though aggregators had copies of the rows that it lacks", step);
    }
  }
}

}  // namespace laggard::sim
