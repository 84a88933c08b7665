#!/usr/bin/python3
"""Under Open MPI, `bytes sent` has only the first start of a persistent buffered send: 1% of the true bytes.

Promise: C4 and C2. docs/counts.md says that persistent sends are counted, and that sums are exact.
Trigger: a persistent send is started again while Open MPI still owns the request, as is usual for MPI_Bsend_init
above the eager limit. MPI_Start then puts a new handle in the request's place. The control uses MPI_Ssend_init.
Cause: `MPI_Start` replaces the handle of a request that MPI still owns, and the handle was looked up after the call.
"""
import os

os.environ["MPI"] = "openmpi"
from lib.programs import CONTROL, build, figures, mpirun, run, verdict  # noqa: E402
from lib.exact_sums import counted, require_no_gap  # noqa: E402

build(r"""
#include <mpi.h>
enum { BYTES = 100000 };
static char out[BYTES], in[BYTES];
int main(int argc, char** argv) {
  int rank;
  long long sent = 0;
  MPI_Request requests[2];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(malloc(1 << 26), 1 << 26);
  SEND_INIT(out, BYTES, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Recv_init(in, BYTES, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
  for (int step = 0; step < 100; ++step) {
    burn(0.005);
    MPI_Start(&requests[rank]);
    MPI_Wait(&requests[rank], MPI_STATUS_IGNORE);
    sent += BYTES;
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= sent %lld\n", sent);
  MPI_Finalize();
}
""", "-DSEND_INIT=" + ("MPI_Ssend_init" if CONTROL else "MPI_Bsend_init"))
sent = int(figures(run([*mpirun(2), "./app"], "--mpi-bytes").stdout)["sent"])
require_no_gap()
came = counted("bytes sent")[0]
verdict(came == sent, f"{sent} bytes sent by rank 0", came)
