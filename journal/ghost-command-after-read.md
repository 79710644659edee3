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

## Cost, alternatives and limits

Each read costs one hash lookup, and such a command at most one more round trip. Reads during that round trip are
ignored, since a polling reader would otherwise starve the command. So the window remains if the answer to the probe is
itself delayed until the host has abandoned the path.
