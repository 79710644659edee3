# A delayed write of a host without events overwrote a later one

The remainder of [ghost-write-without-events.md](ghost-write-without-events.md), found by the model that fixed that.

## Symptom

A write that was delayed on an association without events overwrote its host's later write, if the association had sent two
Keep Alives, or had a keep-alive timeout of 0 or above 10 s.

## Cause

The only round trip was an asynchronous event, so such an association was never challenged.

## Options

Take a host that sends one in-capsule write and waits. Until the target completes that command, its input is the same whether the host
waits or has gone. So the target can execute the write, hold it forever, or return it. Only the last is safe and lets the host continue.

| Option | Verdict |
|---|---|
| Two Keep Alives as the round trip | Up to 1.5 intervals for each write, never without Keep Alives, and both may have been delayed too |
| An R2T | Not allowed for in-capsule data |
| The host's TCP acknowledgement | A proxy sends it, and NVMe/TCP has no empty PDU to elicit it |
| Any later command as the proof | It may be the next delayed write |
| **A path error, and a command that must follow it** | Chosen |

## Fix

`RetryProver` takes three commands as the proof: one with the refused command's ID, the 256th after it, and one with the same range and data.
The second bounds the errors of a host that never retries. The wait for two Keep Alives is gone.

A forwarded write would be refused once on every new association, because its proof has no stamp of the owner's clock. So the
front end derives one from the first challenge: the stamp, minus the association's age and 0.1% for drift.

## Test

The five tests of `NvmeGhostWrite` with `WithoutEvents` in their names. On real processes, with keep-alive timeouts of 0, 5 and 30 s and on both
controllers, a new association's 600 writes got no error, and its delayed write got 0x300 and had no effect.

## Cost and limits

These errors were too many, so [a later fix](host-without-events-gets-path-errors.md) refuses far fewer writes, and restores the wait for two Keep Alives.

A host without events gets a retryable 0x300, once for each queue, after a takeover or a handover, and when it has written through another association.
A client that retries nothing sees that as an error, where its write used to be executed unchecked.

A host that has two identical writes outstanding on one queue, and whose network delays the second until the first has been refused, passes the check.
So does a write that older firmware forwards.
