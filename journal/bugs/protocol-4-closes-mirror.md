# Two builds with mirror protocol 4 closed their session

**Found by** an independent model that reviewed the fixes to forwarding. It affected no release: 3f144f6 has protocol 3.

**How it showed.** Controller a ran 459ba90, and b a later build. A host read a limited volume and another one through b, with
8 x 1 MiB each. In 3 of 3 runs, a logged `invalid forward_request`, closed the session and fenced b.

**Cause.** The [extra forwarded bytes](limit-delays-forwarded-bulk-reads.md) were tied to protocol 4, which 459ba90 already announced
with the narrower window. So were retry proofs, and the journal's end in the transaction that lowers the format level. The wrong guess
was that a number may change its meaning until it is released.

**Fix.** All three need protocol 5.

**Test.** `AnnouncedRollbackEndsTheJournalOnlyBesideAPartnerBelowMirrorProtocol5`. The simulator runs the same code on both
controllers, so only the two real builds show the closed session.
