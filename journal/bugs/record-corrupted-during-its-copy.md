# A cached record was corrupted between its verification and its copy

**Found by** the audit's `corrupt_live_cache_data`, which overwrites the cache file of a running controller. 3f144f6 has the same order of steps.

**How it showed.** In one of 400 audit cases, a block gave a media error although the partner's copy was intact. In one of 108 further runs of that
scenario, at format level 2, a read returned corrupt data.

**Cause (from reading).** Reads, destage and the rewriter verified a record in the cache, and then copied it. A corruption between the two steps
reached the host or the drives. A whole block then mismatched its checksum at level 3. A partial one got a checksum of the corrupt data.

**Fix.** `copy_verified_sectors` copies first. A corruption persists, so a record that is intact afterwards was intact during the copy. Destage must verify
whole blocks before it sizes their command, so it also verifies its copy. On a mismatch the step counts as failed, and the records are repaired and written again.

**Cost.** A second CRC32C for each destaged whole block. Its effect on throughput was not measured.

**Tests.** `CacheFile.DetectsACorruptionDuringARead`. No test can interleave with destage, so a patched simulator corrupted every 300th copy
of a whole block: 59 of seeds 1 to 150 failed without the check. With it, none returned wrong data, and two failed only the determinism check, which the patch's counter breaks.

**A remaining failure of the scenario.** With `--seconds`, one repetition can corrupt a record in one cache, and the next one its other copy, since the scenario
does not rewrite its extra volumes. Those blocks rightly give media errors. That happened in one of 108 runs with the fix, and the others passed.

## The journal's copy

**Cause.** The three journal writers (ring, pool and level 4's stream) did not verify their copy. In solo no other copy exists, so a corruption between a record's insertion
and its journal write lost an acknowledged write. The window is long when a drive rejects the first copy, or the journal has a backlog.

**Fix.** All three use `VolumeLog::copy_uncommitted_data`, which verifies the record after the copy. The request is not acknowledged yet, so its buffer still has the data,
and the record is repaired from there. Failing the write instead would not do: the record has its LSN, and later records may depend on the journal's order.

**Cost.** One more CRC32C of each journaled record, which has just been read. Its effect on throughput was not measured.
The simulator meters no further work for it. A first version charged a second page copy, which reshuffled the timing of seeds 1 to 3,000: one build then had a third overloaded seed,
and another had one seed beyond the pause limit, with a backlog in a full cache as in [the failing seeds](../measurements/failing-seeds.md).

**Tests.** `JournalCopy`, at levels 2, 3 and 4. All 12 cases failed without the fix, with a media error, a read that did not end, or wrong contents.

**Other copies, by reading.** Level 4's destage verifies a whole record after it has encrypted it, and merges partial pages through `read_sectors`, which verifies too. The journal's
copies of its own records keep the checksum of the original. The partner verifies every mirrored record, and ends the session on a mismatch, after which the journal's copy repairs it.

**Limits.** A record without a request is journaled as it is, and its block gives media errors: an interrupted write, or one that a takeover has inherited. Both need a second fault.
At level 2, a corrupt block that destage wrote is also served if a recovery with data loss drops its record before the rewrite.
