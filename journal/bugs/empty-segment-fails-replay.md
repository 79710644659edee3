# A failed drive under an empty segment kept a volume offline

Found by an independent model that tested the core.

**Symptom.** With b down and one failed drive, a restarted with its intact cache. A volume with no dirty data stayed offline, and the status
named a damaged record that had never existed (3 of 3 runs).

**Cause.** `PoolScanner::parse_groups` took any unsealed segment on an unreadable drive for damage, although its second header and its empty index were readable.

**Fix.** Commits wait for the index, so a readable index bounds the acknowledged records. See [unreadable-segment-header.md](unreadable-segment-header.md).

**Test.** `UnreadableDriveWithNoLiveRecordKeepsNoVolumeOffline`.
