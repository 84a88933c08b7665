/* In each of three steps, rank r of two sends (r + 1) * 11,111 ints in five ways, and states that
 * it has 500 + r cells. */
#include <laggard/laggard.h>
#include <mpi.h>
#include <pthread.h>

static int out[20000], in[20000], rank;

static void* exchange(void* unused) {
  MPI_Sendrecv(out, rank + 1, MPI_INT, !rank, 0, in, 2, MPI_INT, !rank, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  return unused;
}

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &threads);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Datatype ten;
  MPI_Type_contiguous(10, MPI_INT, &ten);
  MPI_Type_commit(&ten);
  MPI_Win window;
  int* target = NULL;
  MPI_Win_allocate(sizeof in, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &target, &window);
  laggard_count_set(laggard_count("cells"), 500 + rank);
  for (int step = 0, n = rank + 1; step < 3; ++step) {
    MPI_Request send, receive;
    MPI_Send(out, 7, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
    MPI_Isend(out, n, ten, !rank, 0, MPI_COMM_WORLD, &send);
    MPI_Recv(in, 20, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&send, MPI_STATUS_IGNORE);

    /* Each takes the handle that the other had in the step before. */
    if (step % 2 == 0) MPI_Recv_init(in, 200, MPI_INT, !rank, 0, MPI_COMM_WORLD, &receive);
    MPI_Send_init(out, 50 * n, MPI_INT, !rank, 0, MPI_COMM_WORLD, &send);
    if (step % 2 == 1) MPI_Recv_init(in, 200, MPI_INT, !rank, 0, MPI_COMM_WORLD, &receive);
    MPI_Request both[] = {receive, send};
    MPI_Status statuses[2];
    MPI_Startall(2, both);
    MPI_Waitall(2, both, statuses); /* NOLINT(clang-analyzer-optin.mpi.MPI-Checker) */
    for (int i = 0; i < 2; ++i) MPI_Start(&both[i]);
    MPI_Waitall(2, both, statuses);
    for (int i = 0; i < 2; ++i) MPI_Request_free(&both[i]);

#if MPI_VERSION >= 4
    MPI_Sendrecv_replace_c(in, 1000L * n, MPI_INT, rank, 0, rank, 0, MPI_COMM_WORLD, statuses);
#else
    MPI_Sendrecv_replace(in, 1000 * n, MPI_INT, rank, 0, rank, 0, MPI_COMM_WORLD, statuses);
#endif
    MPI_Win_fence(0, window);
    MPI_Put(out, 10000 * n, MPI_INT, !rank, 0, 10000 * n, MPI_INT, window);
    MPI_Win_fence(0, window);
    pthread_t thread;
    pthread_create(&thread, NULL, exchange, NULL);
    pthread_join(thread, NULL);
    laggard_step();
  }
  MPI_Win_free(&window);
  MPI_Type_free(&ten);
  return MPI_Finalize();
}
