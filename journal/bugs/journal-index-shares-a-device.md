# A replaced device hid a journal segment and its index

Found by an independent model that tested the loss of one of eight block devices.

**Symptom.** After a power loss and `--accept-data-loss`, the array was redundant, and acknowledged writes for the healthy devices read as their older data.

**Cause.** The index is on another drive than its segment, but several drives share a device. On a blank replacement, the segment looked unused.

**Fix.** A replacement drive gets ones in the sector of each segment header. With ones in both, the segment counts as damage, so a replay waits for `volume recover`.
Another layout would need a format level, and cannot help with two devices.

That needed a second fix. A destroyed segment never got headers again, so every later replay on its shard needed another recovery. Its controller now reuses it once
running controllers serve all volumes of the shard, because the end of each log is then known.

The fix caused [a regression](successive-replacements-destroy-free-segment.md), which is fixed too.

**Rejected.** The enclosure could raise each volume's `journal_start_lsn`, which also demands a recovery. But that recovery would skip intact records.

**Tests.** `SegmentOnTwoReplacedDrivesIsDamageUntilItsVolumesAreRecovered` and `test_journal_segment_of_two_replaced_drives_is_reported_as_damage`. The original case passes.

**Cost.** Nothing shows whether the segment was in use, so the recovery is needed even if nothing was lost. With both caches intact and the array redundant before, it was not.
Until the segment's controller has run, each further replay needs one too.

## Firmware 3f144f6

Found by an independent model that reviewed the fix. That firmware also takes the two headers for damage, but never rewrites them. With drives 8 and 10 replaced
and one shard, each power loss left the volume offline until `volume recover`. The drives need not be replaced at the same time.

One upgrade rewrites the headers: a later power loss needed no recovery, also after a return to 3f144f6. A marker that 3f144f6 ignores was rejected,
because its replay would serve older data again. No test shows this, since the build has no image of 3f144f6.
