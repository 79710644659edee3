# A host without events got path errors with no fault

A regression from [the fix for its delayed writes](ghost-write-with-long-keep-alive.md), found by an independent model that reviewed that fix.

## Symptom

Two associations without events wrote 3,000 disjoint blocks each, and 2,999 writes got 0x300. After a takeover, 256 writes in a row did.
A host that retried at a depth of 400 waited over 12 s.

## Cause

`GhostWriteGuard` calls a write suspect whenever its history cannot clear it. That costs a host with events one probe. For a host without
events, each such write became an error. Each refusal also reserved a turn of 20 ms for a resubmission that did not come.

## Options

| Option | Verdict |
|---|---|
| Refresh the proof from successful completions | Does not help a slow writer, or any host after a takeover |
| Refuse only a known overlap | Fails a host that alternates its paths on one block: the target sees the same commands as for a delayed write |
| Hold the write until a Keep Alive | Waits of up to a keep-alive interval, and the Keep Alive can be delayed with the write |
| Never check such a host | No errors, and no protection |
| **Refuse only an overwritten repeat** | Chosen |

## Fix

A delayed write usually has a retry with the same range and data. So `RepeatedWriteGuard` keeps a shard's last 16,384 writes, with a checksum of
their first and last page. It suspects a write only if another association of its host has made the same one, a later write has overlapped that,
and its own association has made no original write since. The history is cleared when the mirror link closes. A refusal reserves no turn.

A new association again [waits for its events or two Keep Alives](ghost-write-without-events.md), which gives no error.

## Test

`test_nvme_without_events.py`, and `RepeatedWrites` in `volume_test`. In the review's two cases no write now fails or is retried.

## Cost and limits

Each write of every host costs a checksum of up to 8 KiB, and each shard 768 KiB. The effect on throughput was not measured.

A live host that writes X and then Y to a block on one path, and then X on a path that was idle meanwhile, gets 0x300 once for each queue that it tries.
These are exactly the commands of a delayed write, so no target can execute one sequence and refuse the other.

These delayed writes pass: one whose data the host did not repeat (`ghost-write-with-different-retry`), one whose retry has left the history,
a deallocation or Write Zeroes, a conditional command, one that follows an original write of its association, and one that older firmware forwards or executes.
