// What the recorder's calls cost, beside the bare clock, and how slow the slowest of them are,
// beside a loop that records nothing. Rounds alternate, so both sides meet the same noise.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <numeric>
#include <thread>
#include <vector>

#include "laggard/laggard.h"
#include "recorder/library/clock.h"
#include "recorder/ring.h"

namespace laggard {
namespace {

constexpr int kRegions = 40;

int64_t now_ns() { return clock_ns(CLOCK_MONOTONIC); }

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

template <typename Action>
double ns_each(int count, Action action) {
  const int64_t start_ns = now_ns();
  for (int i = 0; i < count; ++i) action(i);
  return static_cast<double>(now_ns() - start_ns) / count;
}

void drain(Ring& ring) { ring.release(ring.status().steps); }

template <typename ReadClock>
void compare_pair_with(const char* clock_name, ReadClock read_clock) {
  std::vector<double> bare, pair, ratio;
  for (int round = 0; round < 301; ++round) {
    bare.push_back(ns_each(20'000, [&](int) { read_clock(), read_clock(); }));
    pair.push_back(ns_each(20'000, [](int i) { laggard_begin(i % 32), laggard_end(i % 32); }));
    ratio.push_back(pair.back() / bare.back());
  }
  fmt::print("begin + end: {:.1f} ns; two bare {}: {:.1f} ns; ratio {:.3f}\n", median(pair),
             clock_name, median(bare), median(ratio));
}

void measure_pair() {
#ifdef __x86_64__
  if (host_clock_source() == ClockSource::kCycleCounter) {
    return compare_pair_with("rdtsc", [] { asm volatile("rdtsc" ::: "rax", "rdx"); });
  }
#endif
  compare_pair_with("clock_gettime", [] {
    timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
  });
}

// An interruption strikes a call in proportion to its length, so the rate for each second is the
// figure to compare with the empty loop's.
class Tail {
 public:
  template <typename Action>
  void sample(Action action) {
    for (int i = 0; i < 1000; ++i) {
      const int64_t start_ns = now_ns();
      action();
      ns_.push_back(now_ns() - start_ns);
    }
  }

  void print(const char* name) {
    std::ranges::sort(ns_);
    const auto at = [&](double share) { return ns_[static_cast<size_t>(share * ns_.size())]; };
    const auto over = ns_.end() - std::ranges::upper_bound(ns_, 10'000);
    const double seconds = std::accumulate(ns_.begin(), ns_.end(), 0.0) / 1e9;
    fmt::print("{:<14}{:>8}{:>8}{:>8}{:>9}{:>10}{:>12}{:>10.0f}\n", name, at(0.5), at(0.99),
               at(0.999), at(0.9999), ns_.back(), over, over / seconds);
  }

 private:
  std::vector<int64_t> ns_;
};

void measure_tails(Ring& ring) {
  constexpr int kRounds = 5000;
  Tail empty, pair, step, full;
  for (int round = 0; round < kRounds; ++round) {
    empty.sample([] {});
    pair.sample([] { laggard_begin(1), laggard_end(1); });
    step.sample(laggard_step);
    drain(ring);
  }
  for (uint32_t row = 0; row < ring.status().capacity_rows; ++row) laggard_step();
  for (int round = 0; round < kRounds; ++round) full.sample(laggard_step);

  fmt::print("\n{} million calls each, in ns, with one clock read included\n", kRounds / 1000);
  fmt::print("{:<14}{:>8}{:>8}{:>8}{:>9}{:>10}{:>12}{:>10}\n", "", "median", "99%", "99.9%",
             "99.99%", "most", "over 10 us", "a second");
  empty.print("empty loop");
  pair.print("begin + end");
  step.print("step");
  full.print("step, full");
}

// The call that ends a long region publishes a piece, with caches as cold as they get.
void measure_after_pauses(Ring& ring) {
  fmt::print("\nThe end of a region, in ns, after it lasted\n");
  for (const auto& [ms, count] : {std::pair(20, 200), {1000, 10}}) {
    std::vector<double> ns;
    for (int i = 0; i < count; ++i) {
      laggard_step();
      drain(ring);
      laggard_begin(1);
      std::this_thread::sleep_for(std::chrono::milliseconds(ms));
      now_ns();  // So that the clock's own first use is not counted.
      ns.push_back(ns_each(1, [](int) { laggard_end(1); }));
    }
    fmt::print("{:>6} ms: median {:.0f}, most {:.0f}\n", ms, median(ns), std::ranges::max(ns));
  }
}

// As a simulation and its agent use rings: too many to stay in the processor's caches.
void measure_many_rings(const std::filesystem::path& folder) {
  constexpr int kRanks = 16'384;
  constexpr int kRows = 64;
  laggard_options options{};
  options.folder = folder.c_str();
  options.size = kRanks;
  options.ring_bytes = laggard_ring_bytes(kRows, kRegions, 1);
  options.max_regions = kRegions;
  options.name_bytes = 2 * kRegions;
  std::vector<laggard_recorder*> handles(kRanks);
  const double open_ns = ns_each(kRanks, [&](int rank) {
    options.rank = rank;
    if (laggard_recorder_open(&options, &handles[rank]) != LAGGARD_OK) std::abort();
    for (int region = 0; region < kRegions; ++region) {
      laggard_recorder_region(handles[rank], std::to_string(region).c_str(), LAGGARD_WORK);
    }
  });
  const auto rings = watch_ring_folder(folder)->find_new();

  const std::array<int64_t, kRegions> ns{};
  std::string rows;
  std::vector<double> write, status, read, release;
  for (uint64_t end = kRows; end <= 9 * kRows; end += kRows) {
    write.push_back(ns_each(kRanks * kRows, [&](int i) {
      laggard_recorder_row(handles[i / 8 % kRanks], ns.data(), ns.size());
    }));
    status.push_back(ns_each(kRanks, [&](int rank) { rings[rank]->status(); }));
    read.push_back(ns_each(kRanks, [&](int rank) {
      rows.clear();
      rings[rank]->read(end - kRows, end, rows);
    }));
    release.push_back(ns_each(kRanks, [&](int rank) { rings[rank]->release(end); }));
  }
  fmt::print("\n{} rings: open {:.0f} us, status {:.0f} ns; ", kRanks, open_ns / 1e3,
             median(status));
  fmt::print("for each row, write {:.0f} ns, read {:.0f} ns, release {:.1f} ns\n", median(write),
             median(read) / kRows, median(release) / kRows);
  for (laggard_recorder* handle : handles) laggard_recorder_close(handle);
}

}  // namespace
}  // namespace laggard

int main() {
  using namespace laggard;
  char folder[] = "/dev/shm/laggard-bench-XXXXXX";
  laggard_options options{};
  options.folder = mkdtemp(folder);
  if (laggard_init_with(&options) != LAGGARD_OK) return 1;
  for (int region = 0; region < kRegions; ++region) {
    laggard_region(std::to_string(region).c_str(), LAGGARD_WORK);
  }
  measure_pair();
  const auto rings = watch_ring_folder(folder)->find_new();
  measure_after_pauses(*rings.at(0));
  measure_tails(*rings.at(0));
  measure_many_rings(std::filesystem::path(folder) / "many");
  std::filesystem::remove_all(folder);
}
