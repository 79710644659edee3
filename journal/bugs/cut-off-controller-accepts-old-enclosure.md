# A controller that had been cut off served an old copy of the drives

The project's documents had this as a limit, and a model reproduced it.

**Symptom.** The enclosure started on a copy that was made while b was paused. Controller a refused it, and b took over and served old data.

**Cause.** Each controller compared the enclosure only with what it had seen itself. A controller that refuses sends no heartbeat, so it
looked dead.

**Fix.** It posts one heartbeat to the refused enclosure, with the position that it requires. The partner checks that position itself,
restarts, and waits in its boot until that enclosure process ends. It saves no position of a new enclosure process before it has read the
mailbox, since one from the copy would make it refuse the right files.

| Rejected option | Reason |
|---|---|
| Ask over the mirror link | That link may be the one that is cut |
| Exit at each boot | The supervisor would take the loop for defective firmware |
| Store the partner's position in the cache | A partner that had run on the wrong files would disable the only right cache |

**Limits.** The partner must be running: one that boots on the copy exits before it posts. A controller that still owns volumes in the copy can
answer reads until its first heartbeat returns the refusal.

**Test.** `OldEnclosureCopy`.
