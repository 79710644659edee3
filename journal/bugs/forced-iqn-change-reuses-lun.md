# `host set-iqn --force` skipped the LUN reuse guard

Found by an independent model that read the guard.

**Symptom.** At format level 2, a host's volume could get a LUN that its new IQN had just released for another volume.

**Cause.** One flag disabled two guards. Here it means only that the old IQN may be connected.

**Fix.** That route always checks for reuse. The other routes either only grant or only revoke access, so their flag has one meaning.

**Cost.** For such a change, the operator unmaps the volume, sets the IQN, and maps it with `--force`.

**Test.** `RefusesAForcedChangeOfTheIqnThatReusesALun`.
