# A drained controller took over from its healthy partner

Found by an independent model that tested the operator's tools.

**Symptom.** After `controller drain b`, b's mirror link was unplugged. Controller b had one host path more, so it fenced a, just before the
operator would have powered it off.

**Cause.** The comparison of host paths ignored a drain and an upgrade's evacuation.

**Fix.** Such a controller takes over only from an owner with no path at all. Forbidding the takeover entirely was rejected, because
hosts would then wait beside a controller that could serve them.

**Test.** `DrainedControllerTakesOverOnlyFromAnOwnerWithNoHostPath`.
