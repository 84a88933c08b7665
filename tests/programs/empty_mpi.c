/* An MPI library for one process, whose calls do nothing. What they then cost is the wrappers'. */
int MPI_Init(int* argc, char*** argv) { return (void)argc, (void)argv, 0; }
int MPI_Finalize(void) { return 0; }
int MPI_Barrier(int communicator) { return (void)communicator, 0; }
int MPI_Test(int* request, int* done, void* status) { return (void)status, *done = *request, 0; }
