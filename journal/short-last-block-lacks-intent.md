# An interrupted destage of a short last block is reported as a loss (open)

Found by an independent model that reviewed the fixes.

**Symptom.** Seen once, with mixed versions: after the owner was killed, the older firmware logged the volume's last block as lost. No drive had
failed, and no host read failed.

**Cause.** From reading: sectors past the volume's end count as covered, so the page is written with no intent entry. An owner for which the same records
do not cover the page finds a checksum mismatch in its merge.

**Design, not implemented.** Always store the intent of a short last page.

**Test.** None.
