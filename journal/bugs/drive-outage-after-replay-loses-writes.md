# A drive outage after a replay lost writes

Found by an independent model that checked a record of host requests. Both controllers lost power, and the drives failed for 0.5 s
while the owner loaded the replayed records. All 48 acknowledged writes then read as media errors.

## Cause

A failed data read made `PoolReader` discard all locations and scan again. That scan ran in the same outage and found nothing, but
counted as complete. Each later lookup was `absent`, so destage marked intact records as lost.

## Fix

A rescan only adds locations. After a scan in which read errors may have hidden records, a committed record with no intact copy is
`corrupt`, so destage waits for it, and the scan is repeated every 500 ms. An unreadable index no longer affects a committed record's result.

Cost: a record that is damaged in every copy is marked lost only once no read error can hide another copy in its shard's segments.

## Test

`JournalTailOfPool.RecordsSurviveAnOutageBetweenTheirReplayAndTheirLoad` fails without the fix.
