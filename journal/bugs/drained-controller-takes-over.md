# A drained controller took over from its healthy partner

Found by an independent model that tested the operator's tools.

**Symptom.** After `controller drain b`, b's mirror link was unplugged. Controller b had one host path more, so it fenced a, just before the
operator would have powered it off.

**Cause.** The comparison of host paths ignored a drain and an upgrade's evacuation.

**Fix.** Such a controller takes over only if it reaches more hosts than the owner. Both then count each host once in
`reachable_path_count`. Forbidding the takeover entirely was rejected, because hosts would then wait beside a controller that could serve them.

**Wrong step.** The first fix required an owner with no path at all. One host that was cut from the owner then waited indefinitely, which
two [simulator seeds](../measurements/failing-seeds.md) found. Its test asserted that wait. The test now gives the drained controller an extra path
instead, as in the symptom. Beside a partner that sends no `reachable_path_count`, the first rule still applies.

**Tests.** `DrainedControllerTakesOverOnlyForAHostThatLacksTheOwner` and `DrainedControllerTakesOverFromAnOwnerWithNoHostPath`.
