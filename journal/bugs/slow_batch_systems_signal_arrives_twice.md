# A slow batch system's signal reached the command twice

**Found by** A reading of the launcher's code, by a model.

**How it showed** With 0.2 s between `run`'s signal and the others', the command counted two. That makes mpirun abort
without its checkpoint.

**Cause** `run` waited 0.1 s for its witness to get the signal too.

**Fix** In a batch job it waits 1 s. A signal for `run` alone comes that much later there.

**Test** `signals/slow_batch_systems_signal_arrives_twice`.
