# An activation without drive capacity never ended

Found by an independent model that tested the operator's tools.

**Symptom.** With less than 0.22% of the volumes' size unallocated, `upgrade activate` was accepted and stayed in `raise-format`, which also
blocked `dyad shutdown`. Host I/O continued.

**Cause.** `start_activation` did not try the conversion first.

**Fix.** It runs the conversion on a copy, and refuses if that fails. See [activation-fills-file-system.md](activation-fills-file-system.md).

**Test.** `ActivationTest.NeedsDriveCapacityForTheChecksums`.
