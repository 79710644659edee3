# Slices of an aborted write committed after a later read

Found by an independent model that tested the clients.

**Symptom.** A large write took effect after the response to its abort, and after a read had returned the old data.

**Cause.** The request ended while its slices were uncommitted, and reads see only committed records.

**Fix.** A read waits for the overlapping slices of an unfinished write.
See [aborted-write-commits-later.md](aborted-write-commits-later.md).

**Test.** `AbortedWriteDoesNotTakeEffectAfterALaterRead`, and the tester's script.
