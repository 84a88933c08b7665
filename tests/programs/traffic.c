/* Makes MPI calls of every kind on four ranks, each site in a function of its own, and prints its
 * own count of them: "= RANK|SITE|CALLS|BYTES|PARTNERS". Arguments that MPI ignores are void. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

enum { kRanks = 4, kRounds = 25, kAll = 15, kUnknown = -1 };

static int rank, left, right;
static double out[4096], in[4096];
static MPI_Comm halves, reversed;
static const int kCounts[kRanks] = {1, 2, 3, 4}, kPlaces[kRanks] = {0, 8, 16, 24};

static struct {
  char name[80];
  long calls, bytes;
  int partners; /* A bit for each rank. */
} sites[100];

static void note(const char* call, const char* function, long bytes, int partners) {
  char name[80];
  snprintf(name, sizeof name, "%s %s", call, function);
  int site = 0;
  while (sites[site].calls > 0 && strcmp(sites[site].name, name) != 0) ++site;
  snprintf(sites[site].name, sizeof sites[site].name, "%s", name);
  ++sites[site].calls;
  sites[site].bytes += bytes;
  sites[site].partners |= partners;
}

#define SITE __attribute__((noinline)) void
#define CALL(call, bytes, partners, ...) \
  (call(__VA_ARGS__), note(#call " in", __func__, bytes, partners))
#define BIT(rank) (1 << (rank))
#define WORLD MPI_COMM_WORLD

SITE reductions(int round) {
  CALL(MPI_Allreduce, 8 * (round + 1), kAll, MPI_IN_PLACE, in, round + 1, MPI_DOUBLE, MPI_SUM,
       WORLD);
  CALL(MPI_Reduce, 40, kAll, out, in, 10, MPI_INT, MPI_SUM, 1, WORLD);
  CALL(MPI_Scan, 24, kAll, out, in, 3, MPI_DOUBLE, MPI_SUM, WORLD);
  CALL(MPI_Reduce_scatter, 80, kAll, out, in, kCounts, MPI_DOUBLE, MPI_SUM, WORLD);
  CALL(MPI_Reduce_scatter_block, 64, kAll, out, in, 2, MPI_DOUBLE, MPI_SUM, WORLD);
  CALL(MPI_Barrier, 0, kAll, WORLD);
  CALL(MPI_Bcast, 7, kAll, in, 7, MPI_CHAR, 0, WORLD);
}

SITE rooted(void) {
  const MPI_Datatype none = MPI_DATATYPE_NULL;
  if (rank == 2) {
    CALL(MPI_Gather, 16, kAll, MPI_IN_PLACE, 99, none, in, 2, MPI_DOUBLE, 2, WORLD);
    CALL(MPI_Gatherv, 24, kAll, MPI_IN_PLACE, 99, none, in, kCounts, kPlaces, MPI_DOUBLE, 2, WORLD);
    CALL(MPI_Scatter, 96, kAll, out, 3, MPI_DOUBLE, in, 3, MPI_DOUBLE, 2, WORLD);
    CALL(MPI_Scatterv, 80, kAll, out, kCounts, kPlaces, MPI_DOUBLE, in, 3, MPI_DOUBLE, 2, WORLD);
  } else {
    CALL(MPI_Gather, 16, kAll, out, 2, MPI_DOUBLE, NULL, 99, none, 2, WORLD);
    CALL(MPI_Gatherv, 8 * (rank + 1), kAll, out, rank + 1, MPI_DOUBLE, NULL, NULL, NULL, none, 2,
         WORLD);
    CALL(MPI_Scatter, 0, kAll, NULL, 99, none, in, 3, MPI_DOUBLE, 2, WORLD);
    CALL(MPI_Scatterv, 0, kAll, NULL, NULL, NULL, none, in, rank + 1, MPI_DOUBLE, 2, WORLD);
  }
}

SITE among_all(int round) {
  const MPI_Datatype none = MPI_DATATYPE_NULL, all[kRanks] = {MPI_INT, MPI_INT, MPI_INT, MPI_INT};
  const int own[kRanks] = {rank + 1, rank + 1, rank + 1, rank + 1}, twos[kRanks] = {2, 2, 2, 2};
  const int starts[kRanks] = {0, 64, 128, 192};
  CALL(MPI_Allgather, 40, kAll, MPI_IN_PLACE, 99, none, in, 5, MPI_DOUBLE, WORLD);
  CALL(MPI_Allgatherv, 8 * (rank + 1), kAll, MPI_IN_PLACE, 99, none, in, kCounts, kPlaces,
       MPI_DOUBLE, WORLD);
  CALL(MPI_Alltoall, 48, kAll, out, 3, MPI_INT, in, 3, MPI_INT, WORLD);
  CALL(MPI_Alltoallw, 40, kAll, out, kCounts, starts, all, in, own, starts, all, WORLD);
  if (round % 2 == 0) {
    CALL(MPI_Alltoallv, 80, kAll, out, kCounts, kPlaces, MPI_DOUBLE, in, own, kPlaces, MPI_DOUBLE,
         WORLD);
  } else {
    CALL(MPI_Alltoallv, 64, kAll, MPI_IN_PLACE, NULL, NULL, none, in, twos, kPlaces, MPI_DOUBLE,
         WORLD);
  }
}

SITE in_halves(void) {
  MPI_Request request;
  const int team = BIT(rank) | BIT(rank ^ 2);
  CALL(MPI_Iallreduce, 16, team, out, in, 2, MPI_DOUBLE, MPI_SUM, halves, &request);
  CALL(MPI_Wait, 0, team, &request, MPI_STATUS_IGNORE);
}

/* The sizes differ by rank, and the last rank has no neighbour on its right. */
SITE halo(void) {
  MPI_Request requests[2];
  const int to = rank == kRanks - 1 ? MPI_PROC_NULL : right,
            from = rank == 0 ? MPI_PROC_NULL : left;
  const int source = rank == 0 ? 0 : BIT(left), destination = rank == kRanks - 1 ? 0 : BIT(right);
  CALL(MPI_Irecv, 0, source, in, 4096, MPI_DOUBLE, from, 0, WORLD, &requests[0]);
  CALL(MPI_Isend, destination ? 8000 * (rank + 1) : 0, destination, out, 1000 * (rank + 1),
       MPI_DOUBLE, to, 0, WORLD, &requests[1]);
  CALL(MPI_Waitall, 0, source ? source : destination, 2, requests, MPI_STATUSES_IGNORE);
}

/* There, rank r has the number 3 - r. Each round's type may have the handle of the last. */
SITE in_reverse(int round) {
  MPI_Datatype type;
  MPI_Type_contiguous(round + 1, MPI_INT, &type);
  MPI_Type_commit(&type);
  CALL(MPI_Sendrecv, 4 * (round + 1), BIT(right), out, 1, type, kRanks - 1 - left, 0, in, 1, type,
       kRanks - 1 - right, 0, reversed, MPI_STATUS_IGNORE);
  MPI_Type_free(&type);
}

SITE from_anyone(void) {
  MPI_Status status;
  if (rank != 0) CALL(MPI_Send, 8, BIT(0), out, 1, MPI_DOUBLE, 0, 5, WORLD);
  for (int other = 1; rank == 0 && other < kRanks; ++other)
    CALL(MPI_Recv, 0, BIT(other), in, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 5, WORLD, &status);
}

SITE from_anyone_unseen(void) {
  if (rank == 1) CALL(MPI_Ssend, 8, BIT(0), out, 1, MPI_DOUBLE, 0, 6, WORLD);
  if (rank == 0)
    CALL(MPI_Recv, 0, kUnknown, in, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 6, WORLD, MPI_STATUS_IGNORE);
}

SITE persistent(MPI_Request requests[2]) {
  CALL(MPI_Startall, 48, BIT(right), 2, requests);
  /* NOLINTNEXTLINE(clang-analyzer-optin.mpi.MPI-Checker): it knows no persistent requests. */
  CALL(MPI_Waitall, 0, BIT(right), 2, requests, MPI_STATUSES_IGNORE);
}

/* The second pair may have the handle of the first. */
SITE in_pairs(int second) {
  MPI_Comm pair;
  CALL(MPI_Comm_split, 0, kUnknown, WORLD, second ? rank / 2 : rank % 2, rank, &pair);
  CALL(MPI_Barrier, 0, BIT(rank ^ (second ? 1 : 2)), pair);
  CALL(MPI_Comm_free, 0, kUnknown, &pair);
}

SITE set_up(void) {
  CALL(MPI_Comm_split, 0, kUnknown, WORLD, rank % 2, rank, &halves);
  CALL(MPI_Comm_split, 0, kUnknown, WORLD, 0, -rank, &reversed);
}

static void* on_thread(void* nothing) {
  MPI_Bcast(in, 5, MPI_INT, 0, WORLD);
  note("MPI_Bcast", "on other threads", 20, kUnknown);
  return nothing;
}

int main(int argc, char** argv) {
  int level;
  MPI_Request requests[2];
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(WORLD, &rank);
  left = (rank + kRanks - 1) % kRanks;
  right = (rank + 1) % kRanks;
  set_up();
  MPI_Recv_init(in, 6, MPI_DOUBLE, right, 7, WORLD, &requests[0]);
  MPI_Send_init(out, 6, MPI_DOUBLE, left, 7, WORLD, &requests[1]);
  for (int round = 0; round < kRounds; ++round) {
    if (argv[1][0] == 'c') {
      reductions(round);
      rooted();
      among_all(round);
    } else {
      in_halves();
      halo();
      in_reverse(round);
      from_anyone();
      from_anyone_unseen();
      persistent(requests);
      in_pairs(round % 2);
    }
  }
  pthread_create(&thread, NULL, on_thread, NULL);
  pthread_join(thread, NULL);
  for (int site = 0; sites[site].calls > 0; ++site) {
    printf("= %d|%s|%ld|%ld|%d\n", rank, sites[site].name, sites[site].calls, sites[site].bytes,
           sites[site].partners);
    fflush(stdout);
  }
  MPI_Finalize();
  return 0;
}
