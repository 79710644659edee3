# A delayed PREEMPT took effect after a report had shown that it had not

## Symptom

Found by an independent model that tested the protocols. It was seen once. The simulator shows it for COMPARE AND WRITE
too.

## Cause

`GhostWriteGuard` knew only writes. After a path error, a host reads the state to learn what became of such a command,
and may never retry it.

## Fix

A second guard records reads and reports. A compare-and-write or reservation command needs a proof if its host has read
its range through another association.

## Test

`DelayedPreemptHasNoEffectAfterItsHostHasReadTheKeys` and
`DelayedCompareAndWriteHasNoEffectAfterItsHostHasReadTheBlock`.

## A delayed answer

The first fix ignored reads during the round trip, since a polling reader would starve the command. So the command still took effect if the answer
to the probe was itself delayed until the host had abandoned the path and read the state.

Now such a read voids the proof, as a write does. Against starvation, the next round trip excludes the host's overlapping reads on other
associations: they are returned unexecuted, and the front end or the host repeats them. The exclusion ends with the command, or after twice the
previous round trip, within 50 ms and 1.25 s. Excluding them from the first round trip on would delay the read that follows every abandoned command.

`DelayedProofDoesNotReleaseACompareAndWriteAfterItsHostHasReadTheBlock` shows the bug, and `CompareAndWritePassesAPollingReaderOfItsHost` guards against starvation.

## Cost

Each read costs two hash lookups. Beside a polling reader of its own host, such a command takes two round trips, and the reader waits for the
second. If the host needs over 1.25 s to answer a probe, that reader can starve the command.
