# A drained controller and its partner fenced each other in turn

Found by an independent model that reviewed the [takeover by a drained controller](../measurements/failing-seeds.md), which caused it.

**Symptom.** With b drained, the mirror link cut and uneven host paths, the controllers restarted 19 times in 30 s.

**Cause.** The drained controller compared hosts, and its partner compared paths. Each could have more than the other.

**Fix.** While either controller is drained or evacuated, both compare hosts. A tie keeps the owner.

**Test.** `CoordinatorWait.DrainedControllerWithMoreHostsButFewerPathsTakesOverOnce` in `sim_test`.
