// usage: planted SHAPE FAULT STEPS
// Four ranks with a planted fault on rank 2. They are threads, whose small kernels run side by side
// as if each had a GPU. Rank r launches grids of r + 1 blocks, which tells its kernels apart.
//
// SHAPE  sync     Three kernels, a sync, and a barrier that stands for MPI_Allreduce.
//        overlap  The same on two streams, with another barrier while they run.
//        spin     The collective is a kernel that spins until all have arrived, as in NCCL.
//        graph    The same kernels as spin, inside a CUDA graph.
// FAULT  none; kernel (chemistry takes three times as long); host (4 ms more before the launches);
//        hidden (1.5 ms more on the host, under the kernels).
#include <dlfcn.h>
#include <unistd.h>

#include <barrier>
#include <cstring>
#include <mutex>
#include <thread>

#include "kernels.cuh"
#include "record.h"

constexpr int kRanks = 4;
constexpr int kSlowRank = 2;
// Ends a collective whose peers never come, after some seconds.
constexpr int kMostSpins = 5'000'000;

extern "C" {
__global__ void advect(float* field, int microseconds) { burn(field, microseconds); }
__global__ void diffuse(float* field, int microseconds) { burn(field, microseconds); }
__global__ void chemistry(float* field, int microseconds) { burn(field, microseconds); }

__global__ void nccl_stand_in(volatile int* rounds, int rank, int peers) {
  if (blockIdx.x != 0 || peers == 0) return;
  const int round = rounds[rank] + 1;
  rounds[rank] = round;
  __threadfence();
  for (int peer = 0, spins = 0; peer < peers && spins < kMostSpins; ++spins)
    if (rounds[peer] >= round) ++peer;
}
}

static std::string shape, fault;
static int* rounds;
static std::barrier all_ranks(kRanks);

static void work_on_host(int microseconds) {
  for (const int64_t start_ns = now_ns(); now_ns() - start_ns < microseconds * 1000;) continue;
}

class Rank {
 public:
  // Loading a kernel's code may wait for the whole GPU, so each is run once before any spins.
  explicit Rank(int rank) : rank_(rank), name_(strdup(std::to_string(rank).c_str())) {
    CHECK(cudaMalloc(&field_, 4096));
    CHECK(cudaStreamCreateWithFlags(&first_, cudaStreamNonBlocking));
    CHECK(cudaStreamCreateWithFlags(&second_, cudaStreamNonBlocking));
    launch_kernels(0);
    CHECK(cudaDeviceSynchronize());
    if (shape != "graph") return;
    cudaGraph_t graph;
    CHECK(cudaStreamBeginCapture(first_, cudaStreamCaptureModeThreadLocal));
    launch_kernels(kRanks);
    CHECK(cudaStreamEndCapture(first_, &graph));
    CHECK(cudaGraphInstantiate(&graph_, graph));
    CHECK(cudaGraphUpload(graph_, first_));
    CHECK(cudaDeviceSynchronize());
  }

  void step() {
    const int64_t start_ns = now_ns();
    work_on_host(has("host") ? 4200 : 200);
    if (shape == "graph")
      CHECK(cudaGraphLaunch(graph_, first_));
    else
      launch_kernels(kRanks);
    if (has("hidden")) work_on_host(1500);
    if (shape == "overlap") {
      meet("MPI_Barrier");
      CHECK(cudaStreamSynchronize(second_));
    }
    CHECK(cudaStreamSynchronize(first_));
    if (!spins()) meet("MPI_Allreduce");
    intervals.push_back({"step", start_ns, now_ns(), gettid(), name_});
  }

  std::vector<Interval> intervals;

 private:
  static bool spins() { return shape == "spin" || shape == "graph"; }
  bool has(const char* some_fault) const { return rank_ == kSlowRank && fault == some_fault; }

  void launch_kernels(int peers) {
    const int grid = rank_ + 1;
    advect<<<grid, 32, 0, first_>>>(field_, 1000);
    diffuse<<<grid, 32, 0, shape == "overlap" ? second_ : first_>>>(field_ + 64, 1000);
    chemistry<<<grid, 32, 0, first_>>>(field_, has("kernel") ? 6000 : 2000);
    if (spins()) nccl_stand_in<<<grid, 1, 0, first_>>>(rounds, rank_, peers);
  }

  void meet(const char* call) {
    static const auto tell = reinterpret_cast<void (*)()>(dlsym(RTLD_DEFAULT, "probe_before_mpi"));
    const int64_t start_ns = now_ns();
    if (tell) tell();
    all_ranks.arrive_and_wait();
    intervals.push_back({"mpi", start_ns, now_ns(), gettid(), call});
  }

  const int rank_;
  const char* const name_;
  float* field_;
  cudaStream_t first_, second_;
  cudaGraphExec_t graph_;
};

int main(int count, char** arguments) {
  if (count != 4) return std::puts("usage: planted SHAPE FAULT STEPS"), 2;
  shape = arguments[1];
  fault = arguments[2];
  CHECK(cudaMalloc(&rounds, kRanks * sizeof(int)));
  CHECK(cudaMemset(rounds, 0, kRanks * sizeof(int)));
  CHECK(cudaDeviceSynchronize());
  std::mutex mutex;
  std::vector<Interval> intervals;
  const auto run = [&](int number) {
    std::unique_lock lock(mutex);
    Rank rank(number);
    lock.unlock();
    all_ranks.arrive_and_wait();
    for (int step = 0; step < std::atoi(arguments[3]); ++step) rank.step();
    lock.lock();
    intervals.insert(intervals.end(), rank.intervals.begin(), rank.intervals.end());
  };
  std::vector<std::thread> threads;
  for (int number = 0; number < kRanks; ++number) threads.emplace_back(run, number);
  for (std::thread& thread : threads) thread.join();
  write_record("host", intervals);
}
