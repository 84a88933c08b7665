#!/usr/bin/python3
"""One store is dead, and each sync of another takes 5 s. The root gives up its office in the middle of a record,
although that would be saved, and the election takes more syncs.

Promise: saving goes on with any two stores (docs/stores.md#when-something-fails).

Trigger: a record that takes over 8 s. In the control a sync takes 2 s.

Cause: Proposer::is_stuck (src/store/proposer.cc) takes 8 s without progress, while some store is silent, for a store
that cannot write.
"""
from lib.case import require
from lib.cluster import CONTROL, main, wait_for

SLOW_SYNCS = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  if (access(getenv("SLOW_IF"), F_OK) == 0) sleep(atoi(getenv("SLOW_BY")));
  return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def test(lab):
    library, flag = lab.compile("slow.so", SLOW_SYNCS, "-shared", "-fPIC"), lab.folder / "slow"
    lab.cluster()
    lab.store(0)
    lab.store(1, env={"LD_PRELOAD": str(library), "SLOW_IF": str(flag), "SLOW_BY": "2" if CONTROL else "5"})
    lab.store(2)
    lab.await_stores()
    for i in range(3):
        lab.aggregator(i)
    lab.agent("h0")
    lab.launch([("h0", "s:50:5000")] * 2)
    require(lambda: lab.settled() > 0, 20, "a saved step")
    lab.kill("store2")
    flag.touch()

    def said(words):
        return sum(lab.log(f"aggregator{i}").count(words) for i in range(3))

    before = said("settled steps")
    goes_on = wait_for(lambda: said("settled steps") >= before + 2, 40)
    blocks, terms = said("settled steps") - before, said("no longer the root")
    return goes_on, f"expected two more blocks within 40 s; came {blocks}, and a root left office {terms} times"


main(test)
