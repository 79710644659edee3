# A read hung while a journal segment's drive was failed

**Found by** an independent model that tested the fixes of the pool's reader. After a power loss, with one drive failed, a read of a record on
that drive waited until it returned, instead of getting a media error.

**Cause.** A regression: `PoolReader` gained the result `corrupt` for a copy that a read error may hide, and `JournalReader::submit_read` took it for `pending`.

**Fix.** The read completes with that result.

**Test.** The finder's script failed twice on real processes before the fix, and passed after it. `ReadOfARecordOnAFailedDriveGetsAMediaError` was added later, and has not been run without the fix.
