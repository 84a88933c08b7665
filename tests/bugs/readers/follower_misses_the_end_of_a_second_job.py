#!/usr/bin/python3
"""If a job's trace takes the next free name, `--follow` never prints its last block, and waits for 30 minutes.

Promise: P3 (`--follow` prints each step once, and exits at the end), L3 (`tide.2.lag` follows), B4.
Trigger: no fault. Two jobs overlap in one folder with one --out, as in an array, or with the default name. The
follower is that of the job that ends second. With CONTROL=1 each has its own --out.
"""
import os

from lib.stores import CONTROL, main, wait_until


def case(laggard):
    program = laggard.build_program()
    jobs = [
        laggard.start_job("a", ["--work-dir", f"WORK{job}", "--out", f"tide{job * CONTROL or ''}.lag"],
                          [program, 4, steps, 64, 5], block_steps=None)
        for job, steps in enumerate((100, 300))
    ]
    source = ("--cluster", "a/WORK1/cluster.json")
    wait_until(lambda: os.path.exists(source[1]) and laggard.saved_steps(*source), 30, "saved steps")
    follower = laggard.start("windows", *source, "--follow", "--json", log="followed.txt")
    open("a/go", "w").close()
    for job in jobs:
        job.wait(80)
    wait_until(lambda: follower.poll() is not None, 30)
    lines = open("followed.txt").read().splitlines()
    steps, words = sum('"saved"' in line for line in lines), [line for line in lines if line[0] != "{"]
    return (steps, follower.returncode) == (300, 0), (
        f"expected 300 steps and the status 0; came {steps} and {follower.returncode}, with {words}")


main(case)
