#include "paths/named_rings.h"

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <utility>

#include "model/error.h"
#include "model/packed_regions.h"
#include "paths/core_rounds.h"
#include "paths/gpu_use.h"
#include "paths/layout.h"
#include "paths/mapped_path_file.h"
#include "paths/named_pieces.h"
#include "paths/namer.h"
#include "paths/note.h"
#include "paths/others_bytes.h"
#include "paths/translator.h"
#include "recorder/library/clock.h"

namespace laggard::paths {
namespace {

namespace fs = std::filesystem;

// Names must never cost a window: rows wait for them no longer than kSettlingNs, and fill no more
// than this share of the ring.
constexpr uint64_t kShareOfRing = 4;
// So long before its end, a process surely lived.
constexpr int64_t kLastMomentNs = 10'000;

// A process makes its path file before it knows its launch, in the folder of the job's first. That
// of a later launch lies inside it. The process goes on writing its maps under the old name.
void fetch_from_first_launch(const fs::path& path_file) {
  std::error_code absent;
  if (fs::exists(path_file, absent)) return;
  const fs::path made = path_file.parent_path() / ".." / path_file.filename();
  fs::create_hard_link(with_suffix(made, kMapsSuffix), with_suffix(path_file, kMapsSuffix), absent);
  fs::rename(made, path_file, absent);
}

SharedList without_names_of_meters(std::vector<Region> regions) {
  for (Region& region : regions) {
    // A program that only counts is still sampled.
    if (meter_named(region) || region.is_count()) region.name.clear();
  }
  while (!regions.empty() && regions.back().name.empty()) regions.pop_back();
  return std::make_shared<std::vector<Region>>(std::move(regions));
}

class NamedRing final : public Ring {
 public:
  NamedRing(std::unique_ptr<Ring> ring, std::shared_ptr<Namer> namer, GivenShares given_shares)
      : ring_(std::move(ring)), namer_(std::move(namer)), given_shares_(given_shares) {}

  RingStatus status() override {
    RingStatus status = ring_->status();
    status.regions = gpu_use_.marked(status.regions, status.pid, status.age_ns);
    if (!named_ && status.regions.size() != plain_bytes_) look_for_meters(status);
    if (named_) {
      take_turns_on_cores();
      learn_names(status);
      hold_back(status);
      claim_bytes(status);
      named_->unix_ahead_ns = status.unix_ahead_ns;
      status.regions = named_->sent_regions;
      status.has_final_names = named_->good_through_ns == INT64_MAX;
      if (status.open_region >= 0)
        status.open_region = named_->translator.open_region(status.open_region);
      if (std::optional<LifeEnd>& end = status.ending; end && !end->tail_ns.empty())
        end->tail_ns = named_until(end->tail_ns, status.opened_unix_ns + end->lived_ns);
    }
    return status;
  }

  void follow(const Schedule& schedule, int64_t run_clock_ns) override {
    if (named_ && std::exchange(named_->schedule, schedule) != schedule) {
      named_->held.clear();
      named_->ends_ns.clear();
      named_->ready_steps = 0;
    }
    ring_->follow(schedule, run_clock_ns);
  }

  void note_clock_error(uint32_t ms) override { ring_->note_clock_error(ms); }
  uint64_t released() override { return ring_->released(); }

  void read(uint64_t first, uint64_t end, std::string& rows) override {
    if (!named_) return ring_->read(first, end, rows);
    take_turns_on_cores();
    std::string unnamed;
    ring_->read(first, end, unnamed);
    named_->ends_ns[end] = named_->translator.translate(unnamed, named_->unix_ahead_ns, rows);
  }

  uint64_t standby_ticks(const Schedule& ticks) override {
    const uint64_t held = named_ ? kSettlingNs / tick_ns_at(ticks.tick_level) : 0;
    return std::max(ring_->standby_ticks(ticks), ticks.first_step + held) - held;
  }

  void read_standby(const Schedule& ticks, StepRange steps, std::string& rows) override {
    if (!named_) return ring_->read_standby(ticks, steps, rows);
    std::string unnamed;
    ring_->read_standby(ticks, steps, unnamed);
    named_->translator.translate(unnamed, named_->unix_ahead_ns, rows);
  }

  void expect_status() override { ring_->expect_status(); }
  void expect_read(uint64_t rows) override { ring_->expect_read(rows); }

  void release(uint64_t step) override {
    ring_->release(step);
    if (!named_) return;
    std::map<uint64_t, int64_t>& ends_ns = named_->ends_ns;
    for (; !ends_ns.empty() && ends_ns.begin()->first <= step; ends_ns.erase(ends_ns.begin()))
      named_->released_ns = std::max(named_->released_ns, ends_ns.begin()->second);
  }

  std::vector<RegionCalls> calls() override {
    return named_ ? named_->translator.calls() : std::vector<RegionCalls>{};
  }

  std::string traffic() override {
    // Two messages end to end read as one.
    std::string stated = ring_->traffic();
    if (!named_) return stated;
    if (!named_->site_names) return {};
    return stated +
           read_traffic(*named_->site_names, named_->rank, named_->ranks, named_->exchange->ended);
  }
  uint64_t partners_stamp() override { return ring_->partners_stamp(); }

  std::vector<int64_t> unreleased_time() override {
    std::vector<int64_t> ns = ring_->unreleased_time();
    if (!named_ || ns.empty()) return ns;
    const RingStatus status = ring_->status();
    return named_until(ns, status.opened_unix_ns + status.age_ns);
  }

  Unsaved unsaved() override {
    Unsaved unsaved = ring_->unsaved();
    if (named_) name_pieces(named_->translator, named_->unix_ahead_ns, unsaved);
    return unsaved;
  }

 private:
  struct Sighting {
    int64_t at_ns;
    uint64_t steps;
  };

  struct Named {
    std::shared_ptr<Exchange> exchange;
    std::string sent_regions = read_note(with_suffix(exchange->path_file, kRegionsSuffix));
    Translator translator{unpack_regions(sent_regions)};
    uint32_t rank = 0;
    uint32_t ranks = 0;
    std::string packed_ring_regions{};
    int64_t unix_ahead_ns = 0;
    int64_t good_through_ns = 0;
    std::deque<Sighting> held{};
    uint64_t ready_steps = 0;
    Schedule schedule{};
    std::map<uint64_t, int64_t> ends_ns{};  // Of the rows before these steps, which have been read.
    int64_t released_ns = 0;
    std::shared_ptr<const SiteNames> site_names{};
    std::optional<OthersBytes> others_bytes{};
    bool has_sought_bytes = false;
  };

  void look_for_meters(RingStatus& status) {
    plain_bytes_ = status.regions.size();
    for (const Region& region : unpack_regions(status.regions)) {
      const std::optional<MeterName> name = meter_named(region);
      if (!name) continue;
      const fs::path path_file = namer_->folder() / name->path_file;
      fetch_from_first_launch(path_file);
      named_.reset(new Named{std::shared_ptr<Exchange>(new Exchange{path_file, given_shares_})});
      named_->rank = status.rank;
      named_->ranks = status.ranks;
      learn_names(status);
      namer_->watch(named_->exchange);
      return;
    }
  }

  void learn_names(RingStatus& status) {
    Named& named = *named_;
    Exchange& exchange = *named.exchange;
    std::unique_lock lock(exchange.mutex);
    if (status.state != ProcessState::kRunning && !std::exchange(exchange.ended, true)) {
      namer_->hurry();
    }
    if (status.ending) status.ending->in_mpi_finalize = exchange.has_called_finalize;
    named.site_names = exchange.site_names;
    exchange.released_ns = named.released_ns;
    exchange.open_region = status.open_region;
    const size_t sent = named.translator.regions().size();
    std::optional<std::vector<Region>> ring_regions;
    if (status.regions != named.packed_ring_regions) {
      named.packed_ring_regions = status.regions;
      ring_regions = unpack_regions(status.regions);
      exchange.own_regions = without_names_of_meters(*ring_regions);
      named.translator.reserve(*exchange.own_regions);
    }
    const bool has_changed =
        (exchange.naming && named.translator.learn(std::exchange(exchange.naming, {}))) ||
        ring_regions;
    if (ring_regions) named.translator.learn(*ring_regions);
    // The first time of a new meter would go to other work or other waits.
    named.good_through_ns = named.translator.knows_all_meters()
                                ? exchange.good_through_ns
                                : std::min(exchange.good_through_ns, exchange.looked_ns);
    lock.unlock();

    if (has_changed) named.sent_regions = pack_regions(named.translator.regions());
    // A leaf takes it that a process's regions only grow, whichever agent sends them.
    if (named.translator.regions().size() != sent) {
      write_note(with_suffix(exchange.path_file, kRegionsSuffix), named.sent_regions);
    }
  }

  void claim_bytes(const RingStatus& status) {
    Named& named = *named_;
    if (!named.translator.counts_bytes()) return;
    if (!std::exchange(named.has_sought_bytes, true)) {
      try {
        const std::shared_ptr<PathFile> file = map_path_file(named.exchange->path_file);
        named.others_bytes.emplace(std::shared_ptr<UncountedBytes>(file, &file->others_bytes));
        named.translator.count_others_bytes(
            std::bind_front(&OthersBytes::between, &*named.others_bytes));
      } catch (const Error&) {  // The namer says so. The bytes then wait for the process.
        return;
      }
    }
    if (!named.others_bytes) return;
    const int64_t age_ns = status.ending ? status.ending->lived_ns - kLastMomentNs : status.age_ns;
    named.others_bytes->claim(status.opened_unix_ns + age_ns - status.unix_ahead_ns,
                              status.ending.has_value());
  }

  // `ns` is all of the process's time up to that moment, from some earlier one.
  std::vector<int64_t> named_until(const std::vector<int64_t>& ns, int64_t unix_ns) const {
    const int64_t end_ns = unix_ns - named_->unix_ahead_ns;
    return named_->translator.translate(ns, end_ns - std::reduce(ns.begin(), ns.end()), end_ns);
  }

  void hold_back(RingStatus& status) {
    Named& named = *named_;
    const int64_t now_ns = clock_ns(CLOCK_MONOTONIC);
    const int64_t ready_ns = std::max(named.good_through_ns, now_ns - kSettlingNs);
    if (named.held.empty() || named.held.back().steps != status.steps) {
      named.held.push_back({now_ns, status.steps});
    }
    for (; !named.held.empty() && named.held.front().at_ns <= ready_ns; named.held.pop_front()) {
      named.ready_steps = named.held.front().steps;
    }
    // A new agent has no names at all before its first look. A process that has ended fills no
    // ring.
    const uint64_t room = status.capacity_rows / kShareOfRing;
    const uint64_t most_held =
        status.state != ProcessState::kRunning
            ? status.steps
            : std::min(status.steps,
                       named.translator.has_naming() ? room : status.capacity_rows - room);
    status.ready_steps = std::max(named.ready_steps, status.steps - most_held);
  }

  const std::unique_ptr<Ring> ring_;
  const std::shared_ptr<Namer> namer_;
  const GivenShares given_shares_;
  GpuUse gpu_use_;
  size_t plain_bytes_ = 0;        // Of the regions when they last had no meter.
  std::unique_ptr<Named> named_;  // Null until the ring has a meter.
};

class NamedRingFinder final : public RingFinder {
 public:
  NamedRingFinder(std::unique_ptr<RingFinder> finder, const fs::path& folder,
                  GivenShares given_shares)
      : finder_(std::move(finder)),
        namer_(std::make_shared<Namer>(folder)),
        given_shares_(given_shares) {}

  std::vector<std::unique_ptr<Ring>> find_new() override {
    namer_->beat();
    std::vector<std::unique_ptr<Ring>> rings = finder_->find_new();
    for (std::unique_ptr<Ring>& ring : rings) {
      ring = std::make_unique<NamedRing>(std::move(ring), namer_, given_shares_);
      ring->status();  // Sampling starts now, not when the tree is ready.
    }
    return rings;
  }

 private:
  const std::unique_ptr<RingFinder> finder_;
  const std::shared_ptr<Namer> namer_;
  const GivenShares given_shares_;
};

}  // namespace

std::unique_ptr<RingFinder> with_named_code(std::unique_ptr<RingFinder> finder,
                                            const fs::path& folder, GivenShares given_shares) {
  return std::make_unique<NamedRingFinder>(std::move(finder), folder, given_shares);
}

}  // namespace laggard::paths
