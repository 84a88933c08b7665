/* Stands in for cuBLAS. Its routine calls a function that no name gives away, and that the driver.
 */
int cuStreamSynchronize(int ms, int sleeps);

__attribute__((noinline)) int run_engine(int ms, int sleeps) {
  return cuStreamSynchronize(ms, sleeps) + 1;
}

int cublasCreate_v2(void) { return 0; }
int cublasSdot_v2(int ms, int sleeps) { return run_engine(ms, sleeps) + 1; }
