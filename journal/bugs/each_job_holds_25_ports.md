# Each job holds 25 ports

**Found by** An independent test of `laggard run`, by a model.

**How it showed** With the manual's own range of 100 ports, a fifth job on one host finds no port. Outside a batch job
its command is then not run.

**Cause** Every host kept 19 unused ports reserved for as long as the job lasted.

**Fix** A host offers the 5 that a small launch needs, and 19 only once the coordinator has found it short. Such a
launch gets its roles one round trip later. Offering none until they are wanted would put that trip in every launch's
way.

**Test** `launch/each_job_holds_25_ports`, which fails without the fix.
