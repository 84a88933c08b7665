#!/usr/bin/python3
"""A rank with the recorder of release 1.3 finishes soundly, and `run` says that it died.

Promise: such a rank is only untraced, and `run` advises to link it again.
Trigger: rank 1's ring has the mark of that release, as it is forged here. With CONTROL=1 it keeps its own.
"""
# cores: shared
from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

build(r"""
#include <fcntl.h>
#include <laggard/laggard.h>
#include <stdint.h>
static void put(const char* name, const void* bytes, size_t size) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("LAGGARD_RINGS"), name);
  if (write(open(path, O_WRONLY | O_CREAT | O_APPEND, 0600), bytes, size) != (ssize_t)size) exit(2);
}
int main(int argc, char** argv) {
  const uint32_t entry[] = {atoi(argv[1]), 2};
  if (entry[0] == 1 && IS_OLD) {
    usleep(300000);
    put("1.ring", (char[4096]){"LAGRING2"}, 4096);
    put("index", entry, sizeof entry);
    return 0;
  }
  laggard_init(entry[0], 2);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { laggard_begin(solve); usleep(100000); laggard_end(solve); laggard_step(); }
}
""", f"-DIS_OLD={int(not CONTROL)}", *RECORDER, compiler="cc")
said = run(["sh", "-c", "./app 0 & ./app 1; wait"], must_succeed=False).stderr
said += "".join(call([LAGGARD, reader, "t.lag"]).stdout for reader in ("info", "report"))
wrong = [line for line in said.splitlines() if "died" in line or "rank 1 ended" in line or "interrupted" in line]
verdict(not wrong and CONTROL != ("link it again" in said), "advice to link it again, and no death", wrong or said)
