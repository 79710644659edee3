# Moving work off a saturated core

docs/balancing.md has the result.

## The problem

A volume's ID fixed its core, and a host's connection never moved. In [the scheduler's profile](scheduler.md#the-problem-and-its-cause), the two threads with the hot volumes were 94 to 97% busy, and
the other four 64 to 87%. Those two also served a third of the host connections, although any thread could have.

## The question for a 32-core machine

A busy 32-core VM cannot run `scenarios/mixed/` at full size. Where are the limits at that size: which workloads miss the
targets, for which cause, and is any core still saturated while others idle? An idle one answers that.
