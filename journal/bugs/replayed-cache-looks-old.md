# A cache looked like an old copy after its own replay

Found by a model that diagnosed the [failing seeds](../measurements/failing-seeds.md#seeds-1-to-100000). Seed 54735, one of 100,000, reported only a pause.
It was not reproduced on the real programs. The cache comparison is newer than 3f144f6, so no release has the bug.

**Symptom.** Both controllers failed in `mirrored`. Controller a recovered, and failed again before a checkpoint. Controller b took over, and was
killed. Its next boot quarantined its intact cache as an old copy. The volume stayed offline. In the seed, a had lost
its cache, so acknowledged writes were lost.

**Cause.** The mailbox of a still required the log of b to reach LSN 308. The replay inserted LSN 310 without its data, so it was not yet in the
cache file, and freed LSN 308, which it superseded. The file then ended at LSN 307. That is valid, because the journal has the rest. `ends_before_journal`
allowed for it, but `CacheComparison` did not.

**Fix.** The comparison skips a volume that has a journal and whose latest holder is this slot. The boot that first took it over has compared the caches.

**Wrong guess.** Skipping only unfinished takeovers is not enough: the records are loaded in the background, after the takeover.

**Cost.** The partner's evidence no longer exposes a cache that is replaced by a recent copy after such a takeover, or after an eviction. The other checks of safety rule 11 still apply.

**Review.** A second model checked whether a could take the volume back with its evidence still posted, so that b would compare again. It cannot.
The boot that wrote the journal's records loses the volume only by a fence, which ends the boot, or by a handover, whose cutover drops the evidence.
The next boot of a clears the mailbox, and posts no evidence for a volume with a journal.

**Tests.** `CacheAfterAReplay.IsNotQuarantinedAsAnOldCopy`. It needs b to fail before it learns that the last mirrored record is committed.
`IsNotQuarantinedAfterThePartnerHasTakenTheVolumeBack` covers the review's sequence, and has never failed.
