# A stale cache's refusal stops a serving partner

Found by an independent model that reviewed the [fix for old enclosure copies](resumed-controller-serves-old-enclosure.md), which causes it. Open.

**Symptom.** An old store is accepted, and controller a serves it with a blank cache. Controller b returns with its former cache, which
docs/enclosure.md says to replace, and refuses to boot. At the enclosure's next restart, a exits too.

**Cause.** A boot posts its refusal unless the mailbox shows a partner that holds a volume. After a restart, the mailbox is empty until a reconnects.

**Rejected, untried.** Controller a could ignore a boot's refusal, or b could wait 500 ms for a's report. But an empty mailbox beside a stored
holder is also what b sees when a is paused and the enclosure has started on an old copy. Both changes would let a serve old data then, which is
worse than this outage.

**Test.** The case `stale-cache-stops-serving-partner`.
