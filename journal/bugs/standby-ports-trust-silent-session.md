# A drained controller trusted a dead session of its partner

## Symptom

Found by an independent model that tested the network. After a host silently lost the partner, the drained controller
answered NOT READY on its only working path for 35 s.

## Cause

Every session that the partner reported counted as a path, and a dead one is closed only after 35 s.

## Fix

Beside a drained partner, idle sessions get a NOP-In every 250 to 500 ms, and are reported as silent after 1.5 s without
an answer. A silent session does not count. A new one counts only once it is confirmed.

## Test

`DrainedControllerServesAHostWhoseOtherSessionIsSilent`. `test_access_states_follow_a_move_and_a_drain` now answers the
NOP-Ins of its second session while it waits, with the same assertions.
