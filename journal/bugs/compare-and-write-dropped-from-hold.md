# Held commands were dropped

## Symptom

Found by an independent model that tested the protocols. With over eight COMPARE AND WRITE commands whose hold ended
during a liveness proof, some never completed, and ABORT TASK was not answered.

## Cause

`ProofTracker::release_writes` called its handler while it iterated `held_writes_`. The handler held the ninth command
again, which appended to the vector, and the loop then truncated it.

## Fix

The released writes are removed first, and the handler runs afterwards. The other loops of the front ends that call back
were read for the same fault: they iterate a copy, or remove an element before its callback. The volume layer posts its
completions.

## Test

`HeldCommand.IsNotDroppedIfItsReleaseHoldsItAgain`.
