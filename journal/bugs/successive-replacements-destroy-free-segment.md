# Successive drive replacements made a free journal segment look destroyed

Found by an independent model that reviewed [the fix that caused it](journal-index-shares-a-device.md).

**Symptom.** Drives were replaced in successive repairs, and the fourth left the array offline, although nothing was lost.

**Cause.** A free segment with one valid header kept the ones in the other, so the later replacement of its second drive made it look destroyed.

**Fix.** A scan rewrites such headers.

**Test.** `SegmentDamage.FreeSegmentSurvivesSuccessiveReplacementsOfItsDrives`.
