# A read missed a write whose command had ended

## Symptom

Found by an independent model that tested the clients. After ABORT TASK, BUSY or a closed connection, a read returned
the old data, and a later read the data of the ended write or COMPARE AND WRITE.

## Cause

A request could end while it had uncommitted records, and reads see only committed ones.

## Fix

A read waits for the overlapping records of an abandoned write, of the slices of an unfinished one, and of any
compare-and-write. A reservation report waits for a change that is being stored.

## Test

`AbortedWriteDoesNotTakeEffectAfterALaterRead` and `ReadSeesACompareAndWriteWhoseConnectionClosedBeforeItsCommit`.

## Cost, alternatives and limits

Such a read waits for one commit. Waiting for every uncommitted record would be simpler, but would stop the reads of
busy blocks whenever commits stall. So a plain write whose connection closes can still commit after a read, as its
history allows.
