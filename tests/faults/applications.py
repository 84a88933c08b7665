"""The two kinds of run: a small one of our own values, and one of `laggard simulate` at full size."""

import json
import subprocess
import sys
import time
from contextlib import contextmanager

import check_values
from cluster import HERE, Breach, Process, Run


class SmallRun(Run):
    """Seven tiles under three levels of inner nodes, scattered unevenly over three hosts."""

    RANKS = 100
    BLOCK_STEPS = 8
    # Rings that outlast the run, so that no slow machine can excuse a gap.
    MOST_STEPS = 10_000
    RING_ROWS = 12_000

    def __init__(self, cluster, draw, name="ocean", ring_rows=RING_ROWS, steps_per_second=20, **settings):
        settings = {"tile_ranks": 16, "fan_in": 2, "block_steps": self.BLOCK_STEPS,
                    "expected_steps": self.MOST_STEPS, **settings}
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in settings.items()]
        hosts = ["host0", "host1", "host2"]
        super().__init__(cluster, name, hosts, 4, flags, steps_per_second, read_period=2.5)
        ranks = draw.sample(range(self.RANKS), self.RANKS)
        # A gap names at most eight ranges of ranks, which the first host's fit into.
        self.host_ranks = [sorted(ranks[:7]), sorted(ranks[7:40]), sorted(ranks[40:])]
        self.recordings = [cluster.folder / f"{name}-{host}.rows" for host in hosts]
        self.lost_recordings = []
        self.start_time = time.time() + 1
        self._plan = {"library": str(cluster.laggard.with_name("liblaggard.so")), "seed": draw.getrandbits(32),
                      "size": self.RANKS, "steps": self.MOST_STEPS, "ring_rows": ring_rows, "start": self.start_time,
                      "steps_per_second": self.steps_per_second}
        self.producers = [self.start_producer(host, ranks) for host, ranks in zip(hosts, self.host_ranks)]

    def start_producer(self, host, ranks, **changes):
        name = f"{self.name}-{host}"
        plan = {**self._plan, "rings": str(self.rings / host), "ranks": ranks,
                "recording": str(self.cluster.folder / f"{name}.rows"), **changes}
        plan["start"] += self.cluster.clock_offsets.get(name, 0)
        words = [sys.executable, HERE / "producer.py", json.dumps(plan)]
        return Process(self.cluster, name, words, name=f"{name}-producer").start()

    @staticmethod
    def tell(producer, command):
        producer.child.stdin.write(f"{command}\n".encode())

    def block_start(self, step):
        return step - step % self.BLOCK_STEPS

    def recorded_steps(self):
        """The steps that every producer has begun to record."""
        return min(path.read_text().count('"rows"') for path in self.recordings)

    @contextmanager
    def held(self, producers, step):
        """The producers stall before that step, like an application that hangs."""
        for producer in producers:
            self.tell(producer, f"hold {step}")
        self.cluster.wait_until("the producers stall", lambda: self.recorded_steps() >= step, 0.2)
        yield
        for producer in producers:
            if producer.must_run:
                self.tell(producer, "hold -1")

    def finish_producers(self, producers, steps):
        for producer in producers:
            producer.must_run = False
            self.tell(producer, f"finish {steps}")
        for producer in producers:
            producer.end_cleanly()

    def finish(self):
        self.expect_end()
        self.finish_producers([producer for producer in self.producers if producer.must_run], self.step_now() + 5)

    def wait_for_drops(self, steps):
        """Until the largest host has found its rings full in that many more steps."""
        def drops():
            return self.recordings[-1].read_text().count('"full": [' + str(self.host_ranks[-1][0]))

        wanted = drops() + steps
        self.cluster.wait_until("the rings overflow", lambda: drops() >= wanted, 0.5)

    def check_values(self, trace):
        recorded = check_values.read_recordings(self.recordings, self.lost_recordings)
        found = check_values.breaches(recorded, check_values.read_contents(trace), self.whole)
        if (trace.info["state"] == "finished") == recorded.dead.any():
            found.append(f"wrong cause: the run reads as {trace.info['state']}")
        return found


class FullRun(Run):
    """16 tiles under two inner nodes, on 32 hosts, at one step a second."""

    RANKS = 32768
    HOSTS = 32
    SET_UP_SECONDS = 20

    def __init__(self, cluster, draw, steps, block_steps, ring_rows):
        self.steps, self.block_steps = steps, block_steps
        hosts = [f"sim{index:02}" for index in range(self.HOSTS)]
        flags = ["--block-steps", block_steps, "--expected-steps", steps]
        super().__init__(cluster, "tide", hosts, 4, flags, steps_per_second=1, read_period=5)
        self.start_time = int(time.time()) + self.SET_UP_SECONDS
        self._simulate = [cluster.laggard, "simulate", "--pattern", "tidewater", "--ranks", self.RANKS,
                          "--steps", steps, "--seed", draw.getrandbits(31)]
        self._producer = Process(cluster, "admin", name="simulate", words=[
            *self._simulate, "--rings", self.rings, "--hosts", self.HOSTS, "--ring-rows", ring_rows,
            "--steps-per-second", 1, "--start-at", self.start_time]).start()

    def ranks_of(self, agent):
        each = self.RANKS // self.HOSTS
        return list(range(self.agents.index(agent) * each, (self.agents.index(agent) + 1) * each))

    def finish(self):
        if self.step_now() >= self.steps:
            raise Breach("stuck: recovery took so long that the application ended first")
        self.expect_end()
        self._producer.must_run = False
        self.sleep_until_step(self.steps)
        self._producer.end_cleanly()

    def check_values(self, trace):
        done = subprocess.run([*map(str, self._simulate), "--check", trace.path], capture_output=True, text=True)
        found = [f"values: {done.stderr}"] if done.returncode else []
        if (trace.info["state"], trace.info["steps"]) != ("finished", self.steps):
            found.append(f"silent loss: {trace.info['state']} after {trace.info['steps']} of {self.steps} steps")
        return found
