# A session that had ended long ago made an isolated controller fail a host's only path

Found by an independent model that tested the clients. It was a cost of [an earlier fix](isolated-controller-holds-multipath-io.md).

**Symptom.** Controller b restarted, and an ALUA host never logged in there again. Any later isolation of a gave that host NOT READY.

**Cause.** `PartnerPaths` counted the host as reconnecting until it had done so.

**Fix.** It stops counting once the partner has served for 5 s. A host that logs in later, during an isolation, has its session here closed instead.

**Test.** `IsolatedControllerHoldsAWriteOfAHostThatNeverReturnedToThePartner`.
