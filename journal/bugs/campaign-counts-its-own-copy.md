# The campaign counted its own copy of the drives as a pause

## Symptom

`swap-drives` paused for 2.7 s in an earlier campaign, and for 2.9 s at format level 4. In 30 such cycles at level 4 with seed 5, the wait grew from 0.5 to 2.3 s.

## Cause

Half of those cycles begin with `copy-drives`, which kills the enclosure, runs `cp` and restarts it. The report gave that step the cycle's name, and the limit of a restart. The wait was the duration of `cp`, which
grows with the files. The two earlier runs were not repeated, so it is only inferred that they had this cause.

## Fix

The cycle kills the enclosure, copies, and restarts it in three steps. As after any kill of the enclosure, no limit applies until the restart, which keeps its 2 s. The longest wait of the same 30 cycles was then 254 ms.

## Test

`FaultModel.CopyOfDrivesRestartsOnlyAnEnclosureThatWasRunning`.
