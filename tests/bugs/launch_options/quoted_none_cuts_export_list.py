#!/usr/bin/python3
"""A quoted value with `none` between commas is cut out of `srun --export`, with every variable after it.

Trigger: `srun --export='PATH,FILTERS="zstd,none,lz4",CASE=7'`; srun takes a quoted value with commas as one. The
ranks get FILTERS="zstd and no CASE. SLURM_EXPORT_ENV goes through the same code.
CONTROL=1 has another word in the middle.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    srun = f"""srun --export='PATH,FILTERS="zstd,{'raw' if CONTROL else 'none'},lz4",CASE=7' printenv FILTERS CASE"""
    need(site.job_ends(site.sbatch("-N1 -n1", f"{srun} > bare; $L run -- {srun} > traced")), "the job did not end")
    bare, traced = Path("bare").read_text().split(), Path("traced").read_text().split()
    need(len(bare) == 2, f"srun alone gave {bare}")
    return bare == traced, f"expected {bare}; came {traced}"


main(scenario, hosts=1)
