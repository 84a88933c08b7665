// Times an OpenFOAM solver whose ranks share a few cores, as if each rank had its own.
//
//   mpicxx -std=c++20 -O2 -shared -fPIC own_cores.cc -o own_cores.so
//   truncate -s 100M clocks && mpirun -x LD_PRELOAD=./own_cores.so ... icoFoam -parallel
//
// Work is the processor time between two MPI calls, so it is measured. Waits are not: they follow
// from those times and the messages. A region is a line of the solver's main(). Each rank leaves a
// file with lines of step, region, work and wait, in nanoseconds.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <ctime>
#include <fstream>
#include <map>
#include <string>
#include <vector>

namespace {

constexpr int kMostRanks = 512, kInFlight = 32;
constexpr int64_t kLatencyNs = 2000;
// Below main() lie _start and two functions of the C library.
constexpr int kFramesBelowMain = 3;

// Ranks sleep on these, since MPI's polling would take ten times as long as the work.
struct Channel {
  sem_t posted;
  int64_t sent, received, sent_at_ns[kInFlight];
};
struct Share {
  int64_t clock_ns;
  char data[120];
};
struct Shared {
  pthread_barrier_t barrier;
  Share shares[2][kMostRanks];
  Channel channels[kMostRanks][kMostRanks];
} * shared;
int rank, ranks, step, turn;
int64_t clock_ns, left_at_ns;
std::vector<int> awaited;
std::map<std::pair<int, intptr_t>, std::pair<int64_t, int64_t>> times;

int64_t used_ns() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// Lasts for one MPI call.
struct Call {
  Call() {
    const int64_t work_ns = used_ns() - left_at_ns;
    void* frames[64];
    const int depth = backtrace(frames, 64);
    own = &times[{step, static_cast<char*>(frames[depth - 1 - kFramesBelowMain]) -
                            static_cast<char*>(frames[depth - 1])}];
    own->first += work_ns;
    clock_ns += work_ns;
  }
  ~Call() { left_at_ns = used_ns(); }
  void wait_until(int64_t ns) {
    own->second += std::max<int64_t>(ns - clock_ns, 0);
    clock_ns = std::max(clock_ns, ns);
  }
  void send(int to) {
    Channel& channel = shared->channels[rank][to];
    channel.sent_at_ns[channel.sent++ % kInFlight] = clock_ns;
    sem_post(&channel.posted);
  }
  void receive(int from) {
    Channel& channel = shared->channels[from][rank];
    sem_wait(&channel.posted);
    wait_until(channel.sent_at_ns[channel.received++ % kInFlight] + kLatencyNs);
  }
  std::pair<int64_t, int64_t>* own;
};

}  // namespace

extern "C" {

// Foam::Time::loop(). Set-up is not timed.
bool _ZN4Foam4Time4loopEv(void* time) {
  if (step++ == 0) {
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_size(MPI_COMM_WORLD, &ranks);
    shared = static_cast<Shared*>(mmap(nullptr, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED,
                                       open("clocks", O_RDWR), 0));
    for (Channel& channel : shared->channels[rank]) sem_init(&channel.posted, 1, 0);
    pthread_barrierattr_t across;
    pthread_barrierattr_init(&across);
    pthread_barrierattr_setpshared(&across, PTHREAD_PROCESS_SHARED);
    if (rank == 0) pthread_barrier_init(&shared->barrier, &across, ranks);
    PMPI_Barrier(MPI_COMM_WORLD);
    left_at_ns = used_ns();
  }
  static const auto loop = reinterpret_cast<bool (*)(void*)>(dlsym(RTLD_NEXT, __func__));
  if (loop(time)) return true;
  std::ofstream file("times." + std::to_string(rank));
  for (const auto& [where, ns] : times)
    file << where.first - 1 << ' ' << where.second << ' ' << ns.first << ' ' << ns.second << '\n';
  step = 0;
  return false;
}

int MPI_Isend(const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (step == 0) return PMPI_Isend(data, count, type, to, tag, comm, request);
  Call call;
  call.send(to);
  return PMPI_Isend(data, count, type, to, tag, comm, request);
}

int MPI_Send(const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm) {
  if (step == 0) return PMPI_Send(data, count, type, to, tag, comm);
  Call call;
  call.send(to);
  return PMPI_Send(data, count, type, to, tag, comm);
}

int MPI_Irecv(void* data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (step == 0) return PMPI_Irecv(data, count, type, from, tag, comm, request);
  Call call;
  awaited.push_back(from);
  return PMPI_Irecv(data, count, type, from, tag, comm, request);
}

int MPI_Recv(void* data, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
             MPI_Status* status) {
  if (step == 0) return PMPI_Recv(data, count, type, from, tag, comm, status);
  Call call;
  call.receive(from);
  return PMPI_Recv(data, count, type, from, tag, comm, status);
}

int MPI_Waitall(int count, MPI_Request* requests, MPI_Status* statuses) {
  if (step == 0) return PMPI_Waitall(count, requests, statuses);
  Call call;
  for (const int from : awaited) call.receive(from);
  awaited.clear();
  return PMPI_Waitall(count, requests, statuses);
}

int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                  MPI_Comm comm) {
  if (step == 0) return PMPI_Allreduce(in, out, count, type, op, comm);
  Call call;
  Share* const shares = shared->shares[turn ^= 1];
  int size = 0;
  PMPI_Type_size(type, &size);
  shares[rank].clock_ns = clock_ns;
  std::memcpy(shares[rank].data, in, count * size);
  pthread_barrier_wait(&shared->barrier);
  std::memcpy(out, shares[0].data, count * size);
  for (int other = 0; other < ranks; ++other) {
    call.wait_until(shares[other].clock_ns + 5 * kLatencyNs);
    if (other > 0) PMPI_Reduce_local(shares[other].data, out, count, type, op);
  }
  return MPI_SUCCESS;
}
}
