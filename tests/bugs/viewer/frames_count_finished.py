#!/usr/bin/python3
"""Python's summary() counts finished ranks as zero, so it gives imbalance where the report has none.

Trigger: two of four equal ranks finish early. In the control none does.
"""
import sys

from lib.views import BUILD, main, report, run_with_early_finishers


def check():
    trace = run_with_early_finishers()
    true = report(trace, "--steps", "100-199")["load_balance"]
    sys.path.insert(0, str(BUILD / "python"))
    import laggard as module

    frame = module.open(trace).summary(total=True)
    row = frame[frame.first_step == 150].iloc[0]
    return (
        abs(row.load_balance - true) < 0.02,
        f"a load balance of {true:.2f} in step 150, as in the report",
        f"{row.load_balance:.2f}, and {row.imbalance_ns / 1e6:.1f} ms of imbalance",
    )


main(check)
