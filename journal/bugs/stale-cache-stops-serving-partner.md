# A stale cache's refusal stopped a serving partner

Found by an independent model that reviewed the [fix for old enclosure copies](resumed-controller-serves-old-enclosure.md), which caused it.

**Symptom.** An old store is accepted, and controller a serves it with a blank cache. Controller b returns with its former cache, which
docs/enclosure.md says to replace, and refuses to boot. At the enclosure's next restart, a exited too.

**Cause.** A boot posts its refusal unless the mailbox shows a partner that holds a volume. After a restart, the mailbox is empty until a reconnects.

**Fix.** A controller that holds a volume ignores a boot's refusal if it has already served a `commit_count` at least as high as the refused one. Whatever the partner
committed while that controller was paused has a higher count, so an old copy is still refused. `--accept-data-loss` on a whole old directory used to change
nothing. It now skips 4,194,304 counts, or 48 days at one commit per second, in a run of their own.

**Rejected.** Controller a could ignore every boot's refusal, or b could wait 500 ms for a's report. But an empty mailbox beside a stored
holder is also what b sees when a is paused and the enclosure has started on an old copy.

**Tests.** `AbandonedHistory.RefusalDoesNotStopTheServingController` and `SkipCommitCountsWhenAConsistentDirectoryIsAccepted`, which failed before. The original case passes.

**Second fix.** A new boot of a holds no volume, so the refusal stopped it. But its cache file has the last `commit_count` that it used. A boot whose slot holds a volume now
applies the same rule to that count. `RefusalDoesNotBlockTheNextBootOfTheServingController` was an expected failure before.

**Open.** A spare's blank cache cannot tell this store from an old copy. At file version 1, `--accept-data-loss` skips no counts, and an enclosure of 1.2.0 keeps none. Skipping them there would
also make b accept the store with its former cache, since no run shows the gap. In both cases the refusal ends when b boots with a blank cache. See `KnownIssue.StaleCache*` in `sim_test`.
