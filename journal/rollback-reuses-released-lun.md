# A released LUN is reused after a rollback (open)

Found by an independent model that reviewed the fixes.

**Symptom.** A mapping at LUN 2 was removed, and the array was rolled back to 1.2.0. A new volume got LUN 2, and accepted a write there.

**Cause.** Format level 2 has only default LUNs, and release 1.2.0 ignores the [reserved ones](unmapped-lun-reused.md).

**Design, not implemented.** When the level is lowered, add the unused NSID of each reserved LUN to `released_nsids`, which 1.2.0 honors.

**Test.** `tests/known_issues/cases/rollback-reuses-released-lun.sh`, an expected failure.
