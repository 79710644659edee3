# `reset-credentials` replaced readable credentials during a secret rotation

Found by an independent model that tested the operator's tools.

**Symptom.** After only b had committed a new secret, the command on a replaced the TLS key and all host secrets, and b could
no longer boot.

**Cause.** Its guard tried only the node's committed secret, and the first commit had sealed the credentials under the new one.

**Fix.** It loads the committed and the staged secret, as a controller does, to decrypt and to seal. A node that the rotation skipped
has no staged secret, so the command also refuses while a running controller rejects the node's secret.

**Cost.** It probes both controllers, and waits 5 s for one to reload its secret before it refuses.

**Test.** `test_reset_is_refused_during_a_rotation`.
