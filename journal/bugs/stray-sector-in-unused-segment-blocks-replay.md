# A stray sector in an unused segment blocked every replay on its shard

Found by an independent model that ran recorded load with misdirected writes on one drive.

**Symptom.** After a replay, all volumes of the shard were offline with a damaged journal, although no record was damaged.

**Cause.** In drive files, a segment that was never used is a hole, and gets no headers. The [search of such segments](zeroed-segment-looks-unused.md) took any data that
no group or index explains for damage.

**Fix.** Both headers are written before any group, and are never deallocated. So a segment whose header and whole index are holes was never opened, and its data is ignored. Its
controller then gives it headers and erases it.

**A mistake.** The first version asked only for a hole in the index, and so accepted a used segment with a zeroed first page and no index. An existing test caught that.

**Test.** `StraySectorInASegmentThatWasNeverOpenedIsNoDamage`, which failed before. The original case passes.

**Limit.** Stray data in the first file system block of such a segment, or in both it and its index, still counts as damage.
