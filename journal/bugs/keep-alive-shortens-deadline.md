# A Keep Alive shortened an association's deadline

Found by an independent model that read the code, and reproduced in a unit test only.

**Symptom.** An association ended one keep-alive timeout after its last command, although traffic had extended it to two.

**Cause.** A Keep Alive, or a further I/O queue, set the deadline to one timeout away. A host that has seen a completion
since it sent that Keep Alive skips the next, so the one after that can arrive just too late.

**Fix.** Both only extend the deadline. The first I/O queue and a change of the timeout still set it.

**Test.** `KeepAliveAndNewQueueKeepTheExtensionThatTrafficMade`.
