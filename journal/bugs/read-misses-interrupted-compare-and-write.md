# A read missed an interrupted COMPARE AND WRITE

Found by an independent model that tested the clients.

**Symptom.** The connection broke while the command waited for its commit. The host logged in again and read the old data, and the command
then took effect (10 of 10 commands).

**Cause.** Reads saw only committed records, and did not wait for those of an ended session.

**Fix.** A read waits for the overlapping records of any compare-and-write. See [aborted-write-commits-later.md](aborted-write-commits-later.md).

**Test.** `ReadSeesACompareAndWriteWhoseConnectionClosedBeforeItsCommit`.
