# One failed query suspended the fleet's pause limit

**Found by** repeating `test_long_pause_halts_every_rerun_until_retry` on a busy 32-core VM. In 7 of 96 runs, the canary passed although it exceeded `--max-pause`.

**Cause** (from reading). Any failed query counted as a fault, which excuses pauses for 15 s. But a planned restart can fail one query.

**Wrong guess.** That the status has no pause figure in a controller's first second.

**Fix.** Only an outage of the API of at least 1 s is a fault. The unchanged test then failed in 1 of 144 runs. That run is not diagnosed.
