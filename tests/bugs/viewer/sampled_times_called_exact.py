#!/usr/bin/python3
"""For an unmodified MPI program, the report blames the wrong function, and sampled times are called exact.

Trigger: three functions between two MPI calls. Rank 0 does twice the work in `beta` alone, which is not the
largest, and so takes a fifth longer. The control puts an MPI call after each function.
"""
# cores: own

from lib.views import CONTROL, MPIRUN, compile_c, get, laggard, main, report, viewer

PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
volatile double x = 1;
#define WORK(name)                                   \
  __attribute__((noinline)) void name(long n) {      \
    while (n--) x = x * 1.0000001 + __LINE__ * 1e-9; \
  }
WORK(alpha)
WORK(beta)
WORK(gamma_)
#define TIMED(i, call)                        \
  {                                           \
    double t = MPI_Wtime();                   \
    call;                                     \
    s[i] += MPI_Wtime() - t;                  \
    if (argc > 1) MPI_Barrier(MPI_COMM_SELF); \
  }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double s[3] = {0}, start = MPI_Wtime();
  for (int go = 1; go; MPI_Allreduce(MPI_IN_PLACE, &go, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD)) {
    TIMED(0, alpha(1000000))
    TIMED(1, beta(rank ? 300000 : 600000))
    TIMED(2, gamma_(100000))
    go = MPI_Wtime() - start < 12;
  }
  printf("%d %f %f\n", rank, s[0], s[1]);
  MPI_Finalize();
}
"""


def check():
    compile_c("mpicc", PROGRAM)
    lines = laggard("run", "--out", "t.lag", "--", *MPIRUN, "-n", 2, "./app", *["apart"] * CONTROL)
    true = {int(r): {"alpha": float(a), "beta": float(b)} for r, a, b in map(str.split, lines.splitlines())}
    excess = {name: true[0][name] - true[1][name] for name in true[0]}
    print("the program's own timers:", true)
    assert excess["beta"] > 2 * abs(excess["alpha"]), "the machine is too busy"
    findings = report("t.lag")["findings"]
    print(*(of["text"] for of in findings), sep="\n")
    faults = ["rank 0 blamed in alpha"] * any(of["ranks"] == [0] and of["region"] == "alpha" for of in findings)
    with viewer("t.lag") as url:
        about = get(url + "api/run")
        for rank in true:
            for share in get(f"{url}api/process?rank={rank}&steps=0-{about['steps'] - 1}")["regions"]:
                name = about["regions"][share["region"]]["name"]
                if (
                    name in excess
                    and share["error_ns"] is not None
                    and (abs(share["ns"] - true[rank][name] * 1e9) > share["error_ns"] + 0.1 * true[rank][name] * 1e9)
                ):
                    faults.append(
                        f"rank {rank}'s {name} {share['ns'] / 1e9:.2f} s +-{share['error_ns']:.0f} ns "
                        f"for {true[rank][name]:.2f} s"
                    )
    return (
        not faults,
        (
            f"no blame on alpha ({excess['alpha']:+.2f} s, beta {excess['beta']:+.2f} s), and "
            "bounded figures within 10% of their bounds"
        ),
        ", ".join(faults) or "that",
    )


main(check)
