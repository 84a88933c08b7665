// usage: workloads BLOCKS SECONDS NAME...
// stencil, short, graph and syncs run BLOCKS blocks of SECONDS, and print each one's mean step.
// If PROBE_SWITCH names a probe's library, that probe is on in the odd blocks only.
// calls times single launches and syncs. fork, exit and _exit leave kernels unfinished.
#include <dlfcn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <map>

#include "kernels.cuh"
#include "record.h"

constexpr int kColumns = 8192;
constexpr int kRows = 24576;
constexpr int kRowsOfThread = 4;
constexpr int kThreads = 256;
constexpr int kMultiprocessors = 132;
constexpr int kShortKernels = 200;

__global__ void fill(float* field) {
  const unsigned index = blockIdx.x * blockDim.x + threadIdx.x;
  field[index] = index * 2654435761u / 4294967296.f;
}

template <int kUsedRows>
__global__ void stencil(const float* from, float* to) {
  const int x = blockIdx.x * blockDim.x + threadIdx.x;
  for (int y = blockIdx.y * kRowsOfThread; y < (blockIdx.y + 1) * kRowsOfThread; ++y) {
    if (x == 0 || x == kColumns - 1 || y == 0 || y == kUsedRows - 1) continue;
    const size_t i = size_t(y) * kColumns + x;
    to[i] = .2f * (from[i] + from[i - 1] + from[i + 1] + from[i - kColumns] + from[i + kColumns]);
  }
}

template <int kMicroseconds>
__global__ void brief(float* field) {
  burn(field + blockIdx.x * blockDim.x, kMicroseconds);
}

static cudaStream_t stream;
static float *old_field, *new_field;

template <int kUsedRows>
static void launch_stencil() {
  const dim3 grid(kColumns / kThreads, kUsedRows / kRowsOfThread);
  stencil<kUsedRows><<<grid, kThreads, 0, stream>>>(old_field, new_field);
}

template <int kMicroseconds>
static void launch_brief(int count) {
  while (count-- > 0) brief<kMicroseconds><<<kMultiprocessors, 128, 0, stream>>>(new_field);
}

static void await() { CHECK(cudaStreamSynchronize(stream)); }

static void stencil_step() {
  for (int sweep = 0; sweep < 3; ++sweep) {
    launch_stencil<2400>();
    launch_stencil<7680>();
    launch_stencil<kRows>();
  }
  await();
}

// With its start and end, a kernel that computes for 4 us takes about 5.
static void short_step() {
  launch_brief<4>(kShortKernels);
  await();
}

static void graph_step() {
  static const cudaGraphExec_t runnable = [] {
    cudaGraph_t graph;
    cudaGraphExec_t made;
    CHECK(cudaStreamBeginCapture(stream, cudaStreamCaptureModeGlobal));
    launch_brief<4>(kShortKernels);
    CHECK(cudaStreamEndCapture(stream, &graph));
    CHECK(cudaGraphInstantiate(&made, graph));
    return made;
  }();
  CHECK(cudaGraphLaunch(runnable, stream));
  await();
}

static void syncs_step() {
  for (int kernel = 0; kernel < 20; ++kernel) {
    launch_brief<50>(1);
    await();
  }
}

static void time_blocks(const char* name, void (*step)(), int blocks, double seconds) {
  const char* library = std::getenv("PROBE_SWITCH");
  const auto enable = reinterpret_cast<void (*)(int)>(
      library ? dlsym(dlopen(library, RTLD_NOW | RTLD_NOLOAD), "probe_enable") : nullptr);
  for (int warm = 0; warm < 50; ++warm) step();
  std::vector<Interval> steps;
  for (int block = 0; block < blocks; ++block) {
    if (enable) enable(block % 2);
    step();
    const size_t before = steps.size();
    const int64_t start_ns = now_ns();
    for (int64_t last_ns = start_ns; last_ns - start_ns < seconds * 1e9;) {
      step();
      steps.push_back({"step", last_ns, now_ns(), gettid(), "0"});
      last_ns = steps.back().end_ns;
    }
    std::printf("%s step_us=%.3f\n", name,
                (steps.back().end_ns - start_ns) / 1e3 / (steps.size() - before));
  }
  write_record("host", steps);
}

static double time_us(void (*call)()) {
  const int64_t start_ns = now_ns();
  call();
  return (now_ns() - start_ns) / 1e3;
}

static void print_spread(const char* name, std::vector<double> us) {
  std::ranges::sort(us);
  const size_t count = us.size();
  std::printf("%s p50_us=%.2f p99_us=%.2f p999_us=%.2f max_us=%.1f\n", name, us[count / 2],
              us[count * 99 / 100], us[count * 999 / 1000], us.back());
}

// The timed sync comes after its kernel's end, so it holds no waiting. The hook brackets one in
// twenty of the lone launches, so its dear case shows in their 99th percentile.
static void time_calls() {
  launch_brief<1>(10);
  launch_brief<200>(10);
  await();
  std::vector<double> in_burst, alone, syncs;
  for (int burst = 0; burst < 400; ++burst) {
    for (int launch = 0; launch < 100; ++launch)
      in_burst.push_back(time_us([] { launch_brief<1>(1); }));
    await();
  }
  for (int launch = 0; launch < 2000; ++launch) {
    alone.push_back(time_us([] { launch_brief<200>(1); }));
    for (const int64_t start_ns = now_ns(); now_ns() - start_ns < 300'000;) continue;
    syncs.push_back(time_us(await));
  }
  print_spread("launch_in_burst", in_burst);
  print_spread("launch_alone", alone);
  print_spread("sync", syncs);
}

static void fork_and_go_on() {
  launch_brief<200>(100);
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    alarm(5);
    std::exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  launch_brief<200>(100);
  await();
  std::printf("fork child_status=%d launched=201\n", status);
}

static void leave_early(void (*leave)(int)) {
  launch_brief<200>(100);
  await();
  launch_brief<5000>(100);
  std::printf("leaving launched=201 finished=101\n");
  std::fflush(stdout);
  leave(0);
}

int main(int count, char** arguments) {
  if (count < 4) return std::puts("usage: workloads BLOCKS SECONDS NAME..."), 2;
  const int64_t start_ns = now_ns();
  CHECK(cudaMalloc(&old_field, sizeof(float) * kColumns * kRows));
  CHECK(cudaMalloc(&new_field, sizeof(float) * kColumns * kRows));
  CHECK(cudaStreamCreateWithFlags(&stream, cudaStreamNonBlocking));
  fill<<<kColumns / kThreads * kRows, kThreads, 0, stream>>>(old_field);
  await();
  const double start_up_ms = (now_ns() - start_ns) / 1e6;

  const std::map<std::string, void (*)()> steps = {{"stencil", stencil_step},
                                                   {"short", short_step},
                                                   {"graph", graph_step},
                                                   {"syncs", syncs_step}};
  const std::map<std::string, void (*)()> others = {{"calls", time_calls},
                                                    {"fork", fork_and_go_on},
                                                    {"exit", [] { leave_early(std::exit); }},
                                                    {"_exit", [] { leave_early(_exit); }}};
  for (char** name = arguments + 3; *name != nullptr; ++name) {
    if (steps.contains(*name))
      time_blocks(*name, steps.at(*name), std::atoi(arguments[1]), std::atof(arguments[2]));
    else
      others.at (*name)();
  }
  CHECK(cudaGetLastError());
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("process start_up_ms=%.0f resident_mb=%ld\n", start_up_ms, usage.ru_maxrss / 1024);
}
