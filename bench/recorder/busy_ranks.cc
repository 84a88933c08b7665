// The application that overhead.py times. Forks its own ranks, which record 40 regions a step.
//
//     busy_ranks work STEPS ROUNDS PAUSE_MS OUT   a rank on every core, and a barrier each step
//     busy_ranks sleep STEPS RANKS                ranks that sleep through one-second steps
//
// `work` does ROUNDS of arithmetic in each region, pauses rank 0 in every tenth step, and writes
// the arrivals at the barrier to OUT as Arrival[steps][ranks]. It prints its first and last step.
// `sleep` prints "ready" after the first step, and in the end the nanoseconds that all ranks spent
// in the recorder.
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "laggard/laggard.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kRegions = 40;
constexpr int kBarrierRegion = kRegions - 1;

int64_t now_ns() { return Clock::now().time_since_epoch() / 1ns; }

struct Arrival {
  int64_t at_ns;
  int64_t queued_ns;  // How long in all the rank has waited while another process had its core.
};

int64_t queued_ns() {
  int64_t running = 0, queued = 0;
  std::ifstream("/proc/self/schedstat") >> running >> queued;
  return queued;
}

template <typename T>
T* shared_array(size_t count) {
  return static_cast<T*>(
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
}

template <typename Body>
void run_ranks(int ranks, Body body) {
  for (int rank = 0; rank < ranks; ++rank) {
    if (fork() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    laggard_init(rank, ranks);
    for (int region = 0; region < kRegions; ++region) {
      laggard_region(("region " + std::to_string(region)).c_str(),
                     region == kBarrierRegion ? LAGGARD_WAIT : LAGGARD_WORK);
    }
    body(rank);
    laggard_finish();
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) _exit(1);
  }
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void pin_to(int core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
}

// A fixed amount of work over 256 KiB, so that losing the core or its caches shows as time.
void compute(std::vector<uint64_t>& field, int rounds) {
  uint64_t value = field[0];
  for (int round = 0; round < rounds; ++round) {
    for (uint64_t& cell : field) cell = value = value * 6364136223846793005U + cell;
  }
}

void work(int steps, int rounds, int pause_ms, const char* out) {
  const std::vector<int> cores = allowed_cores();
  const int ranks = static_cast<int>(cores.size());
  auto* arrived = shared_array<std::atomic<int>>(1);
  auto* arrivals = shared_array<Arrival>(steps * ranks);
  run_ranks(ranks, [&](int rank) {
    pin_to(cores[rank]);
    std::vector<uint64_t> field(32'768, 1);
    for (int step = 0; step < steps; ++step) {
      for (int region = 0; region < kBarrierRegion; ++region) {
        laggard_begin(region);
        compute(field, rounds);
        laggard_end(region);
      }
      if (rank == 0 && step % 10 == 5) std::this_thread::sleep_for(pause_ms * 1ms);
      arrivals[step * ranks + rank] = {now_ns(), queued_ns()};
      laggard_begin(kBarrierRegion);
      // Spins as MPI does, so no core is ever idle for the tracer.
      for (++*arrived; *arrived < (step + 1) * ranks;) continue;
      laggard_end(kBarrierRegion);
      laggard_step();
      if (rank == 0 && (step == 0 || step == steps - 1))
        std::printf("step %d\n", step), std::fflush(stdout);
    }
  });
  std::ofstream(out).write(reinterpret_cast<char*>(arrivals), sizeof(Arrival) * steps * ranks);
}

void sleep_through(int steps, int ranks) {
  auto* recorder_ns = shared_array<std::atomic<int64_t>>(1);
  const Clock::time_point start = Clock::now();
  run_ranks(ranks, [&](int rank) {
    for (int step = 0; step < steps; ++step) {
      // Each region starts after a sleep, and so with cold caches.
      for (int region = 0; region < kRegions; ++region) {
        std::this_thread::sleep_until(start + step * 1s + (region + 1) * 25ms);
        const int64_t before_ns = now_ns();
        laggard_begin(region);
        laggard_end(region);
        if (region == kRegions - 1) laggard_step();
        *recorder_ns += now_ns() - before_ns;
      }
      if (rank == 0 && step == 0) std::puts("ready"), std::fflush(stdout);
    }
  });
  std::printf("%lld\n", static_cast<long long>(*recorder_ns));
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 5 && words[0] == "work") {
    work(std::stoi(words[1]), std::stoi(words[2]), std::stoi(words[3]), words[4].c_str());
  } else if (words.size() == 3 && words[0] == "sleep") {
    sleep_through(std::stoi(words[1]), std::stoi(words[2]));
  } else {
    std::fputs("This program is run by overhead.py.\n", stderr);
    return 2;
  }
}
