# A fleet upgrade continued past an unreachable canary

Found by an independent model that tested upgrades.

## Symptom

One of two named canaries stopped answering during its soak, and the next wave started.

## Cause

`find_unready_canary` considered only a canary that had not started, and only in wave 1. Half of a wave is enough to pass it.

## Fix

In every wave, a named canary holds the other arrays back while its latest query has failed, it is blocked, or it has timed out.
No wave begins meanwhile. The command waits a minute for a canary that had already passed, so one lost query does not end a rollout.

## Tests

`StartsNoOtherArrayIfOneOfTwoCanariesFailsItsSoak`, `StartsNoArrayInALaterWaveWhileACanaryIsUnreachable` and
`ContinuesAfterAShortOutageOfACanaryThatHasPassed`, which were not run on the old code. The original reproduction passes on real processes.

## Cost

A canary that is down for another reason ends the rollout as `incomplete`. A rerun with `--exclude` continues.
