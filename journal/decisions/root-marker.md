# The marker names the root

## Problem

A new holder chose the highest root on all but two devices, and the partition's marker lagged by up to 5 s. That had three flaws:

- Three drives that had lost a root's write, or had returned to an older state, [gave an older root](../bugs/stale-root-accepted.md), and so lost acknowledged writes.
- One lost write beside two slow drives [did the same](../bugs/slow-connection-chose-old-root.md). So the search waited 100 to 200 ms for a hung drive, against rule S10.
- A quorum needs rules for drives that were replaced or taken out of use since the root.

## Options

| Option | Three stale copies | A hung drive in a takeover | Cost |
|---|---|---|---|
| A quorum, with a timeout | Loss | 100 to 200 ms | |
| Five copies. Not built | Loss with five | No wait | 5/3 of the writes, and seven devices |
| Each root waits for the marker. Not built | A named wait | No wait | A checkpoint takes two commits of the enclosure in series, one for the root and one for its volumes |
| **Only what depends on the root waits for the marker** | A named wait | No wait | One more commit of the enclosure in a takeover, and before a journal segment is used or a segment reused |

## Decision

Only three things act on a root: the journal writes to the segments that it names, the allocator reuses the segments that it releases, and a checkpoint frees cache records.
The first two wait for the partition's marker. A checkpoint raises its volumes' markers, which exclude the earlier roots by themselves, so it waits no longer than before.
That holds only if no such marker [arrives after the takeover](../bugs/late-volume-marker.md).
Any root that reaches all markers is then correct, and the search takes the first. It lost its quorum, both timeouts and the drives' incarnations, and shrank from 184 lines to 107.

This departs from the letter of "choose the highest": a higher root that no marker records may be ignored, since nothing has acted on it.

The marker includes the epoch. With the sequence alone, an uncommitted root of an earlier holder could pass for its successor's (`RefusesAnUncommittedRootOfAnEarlierEpoch`).

The root's model test allows 20 ms again for a takeover with two hung drives, instead of 220.
