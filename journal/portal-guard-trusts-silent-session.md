# The last-path guard counts a silent session (open)

Found by an independent model that reviewed the fixes.

**Symptom.** A host's session to b had answered nothing for 12 s. `controller set-iscsi-portals a --none` succeeded without `--force`.

**Cause.** `check_host_keeps_iscsi_path` ignores `HostPath.is_silent`. From reading, so does the guard of a drain.

**Design, not implemented.** Count only paths that answer, in both guards.

**Test.** `tests/known_issues/cases/portal-guard-trusts-silent-session.sh`, an expected failure.
