"""Three long-lived stores, each a process, whose cluster file is cluster.json in the test's folder."""

import json
import socket

SHAPE = ("--ranks", 64, "--block-steps", 8)


class Stores:
    def __init__(self, laggard, wait_until):
        self.laggard = laggard
        self.wait_until = wait_until
        self.holders = []
        self.file = laggard.folder / "cluster.json"
        self.addresses = [self.free_address() for _ in range(3)]
        laggard("new-cluster", self.file, "--stores", ",".join(self.addresses))
        self.processes = {}
        for index in range(3):
            self.start(index)

    def free_address(self):
        holder = socket.socket()  # Bound but not listening, it keeps its port for a role.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self.holders.append(holder)
        return "%s:%d" % holder.getsockname()

    def free_ports(self):
        for holder in self.holders:
            holder.close()

    def __call__(self, *words, **options):
        return self.laggard(*words, "--cluster", "cluster.json", **options)

    def start(self, index, *flags, data=None):
        self.processes[index] = self.laggard.start("store", "--cluster", "cluster.json", "--index", index,
                                                   "--data", data or f"store{index}", *flags)

    def kill(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def listing(self, key):
        lines = map(json.loads, self("runs", "--json", status=None).stdout.splitlines())
        return {line[key]: line for line in lines if key in line}

    def await_three_copies(self):
        self.wait_until(lambda: all(store["state"] == "serving" and store["records_behind"] == 0
                                    for store in self.listing("store").values()))

    def record(self, run, steps=40):
        self("simulate", *SHAPE, "--steps", steps, "--run", run, "--out", f"{run}.lag", "--verify")
        return (self.laggard.folder / f"{run}.lag").read_bytes()

    def log(self, index, run):
        return self.laggard.folder / f"store{index}" / "runs" / f"{run}.log"

    def start_endless_run(self, run, *flags):
        job = self.laggard.start("simulate", *SHAPE, "--steps", 100000, "--steps-per-second", 20, "--run", run,
                                 "--cluster", "cluster.json", "--work-dir", "work", *flags)
        self.wait_until(lambda: self.listing("run").get(run, {}).get("records", 0) > 2)
        return job
