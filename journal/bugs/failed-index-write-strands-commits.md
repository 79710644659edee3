# Commits behind a failed index write got no commit mark

Found by an independent model that reviewed the fixes.

**Symptom.** From reading, and never reproduced: a write would wait until the index's drive returned, or its volume got another write.

**Cause.** `IndexWriter` had begun to repeat only the entries of the first attempt, and reported the failure only for those.

**Fix.** The failure is reported for all unindexed entries. See [torn-index-repeat-drops-entries.md](torn-index-repeat-drops-entries.md).

**Test.** None in the project. That model's script passes after the fix, but was not seen to fail before it.
