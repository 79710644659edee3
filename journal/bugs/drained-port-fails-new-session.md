# A drained controller failed a new session's commands

Found by an independent model that tested the protocols.

**Symptom.** An ALUA host with no other path got NOT READY just after its login to a drained controller.

**Cause.** The list of hosts that depend on that controller lagged behind the login.

**Fix.** Only hosts that the partner is known to serve get `standby`.
See [not-ready-without-other-path.md](not-ready-without-other-path.md).

**Test.** `DrainedControllerServesANewSessionAtOnce`.
