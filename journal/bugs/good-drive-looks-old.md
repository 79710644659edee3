# A good drive looked like an old copy

An independent model that reviewed the [sync counts](recent-old-drive-undetected.md) suspected the first trigger. Reading that change showed the others.
None was seen on real processes.

| Trigger | Effect |
|---|---|
| A label write fails, and so receives the error that drops a concurrent write of `sync_count`. The count's own sync then succeeds | The drive fails as overwritten, and the next start refuses it |
| The enclosure of 3f144f6 rewrites a label on 4 KiB blocks, which zeroes `sync_count`, without a new `change_count` | After the next upgrade, the start refuses the drive |
| That enclosure restarts between a rollback and an activation, and counts changes from 1 again | The same |
| A power loss tears the write that returns a label to version 1 | The start refuses the drive |

**Cause.** The count ignored the rule that applies to data: a sync covers a write only if the medium has counted no failure since. And `write-counts` assumed that
nothing else resets a drive's counts.

**Fix.** A count is durable only under that rule. Each label write also stores the label's checksum beside `sync_count`. If that does not match at a start, the label is torn or
an earlier enclosure's, so only the store judges the drive, and `write-counts` adopts its counts.

**Cost.** One more sector read and written for each label write. A copy from the time of an earlier enclosure is detected only by its `change_count` in the store.

**Tests.** `WriteCounts` and `AcceptALabelThatAnEarlierEnclosureHasRewritten` in `enclosure_test`. All four failed before.
