# A failback makes adopted ports optimized

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** A volume fails back before the addresses of its owner return.
For 3 s, iSCSI paths that are about to be reset report active/optimized.

**Cause.** `execute_report_port_groups` reports the partner's group as optimized while this controller still serves its ports.

**Test.** The case `failback-prefers-adopted-ports`, an expected failure.
