# The last-path guard counted a silent session

Found by an independent model that reviewed the fixes.

**Symptom.** A host's session to b had answered nothing for 12 s. `controller set-iscsi-portals a --none` succeeded without `--force`.

**Cause.** `check_host_keeps_iscsi_path` and `list_dependent_hosts`, which guards a drain, ignored `HostPath.is_silent`.

**Fix.** Both use `is_usable_path`. If all of a host's sessions are silent, they count as before, so that a paused host blocks no drain.

That was not enough: the original case still failed. A session checked its liveness on a fixed timer, so its NOP-In came after 5 to 10 s,
and it was reported as silent after 10 to 15 s. The timer now expires 5 s after the last input. A session still counts for its first 10 s of silence.

**Cost.** An idle session gets a NOP-In every 5 s instead of every 10 s.

**Tests.** `HostGuard.DoesNotRelyOnASilentSession` and `SessionIsReportedAsSilentTenSecondsAfterItsLastInput`, which fail without the fixes.
