"""Jobs that start together on long-lived stores."""
import glob

from lib.stores import wait_until


def saves_array(laggard, stores, names):
    """Starts a job for each name. Right if the stores get all steps of all."""
    program = laggard.build_program()
    jobs = [laggard.start_job(f"j{job}", ["--cluster", stores.file, "--run", name], [program, 2, 50, 10, 5],
                              block_steps=None) for job, name in enumerate(names)]
    wait_until(lambda: len(glob.glob("j*/held")) == len(jobs), 40, "all jobs to begin")
    for job in range(len(jobs)):
        open(f"j{job}/go", "w").close()
    for job in jobs:
        job.wait(70)
    saved = sum(stores.saved(run) == 50 for run in stores.listing("run"))
    said = [open(log).read() for log in glob.glob("j*/run.txt")]
    print(*said, sep="\n")
    told = sum("stores of its own" in text for text in said)
    return saved == len(jobs), f"expected {len(jobs)} runs on the stores; came {saved}, and {told} jobs went elsewhere"
