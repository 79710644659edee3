# An interrupted destage of a short last block is reported as a loss

Found by an independent model that reviewed the fixes.

**Symptom.** Seen once, with mixed versions: after the owner was killed, the older firmware logged the volume's last block as lost. No drive had
failed, and no host read failed.

**Cause.** From reading: sectors past the volume's end count as covered, so the page is written with no intent entry. An owner for which the same records
do not cover the page finds a checksum mismatch in its merge.

**Fix.** A short last page always gets an intent entry.

**Test.** `HasZerosAfterItsOldEndOnceTheVolumeGrows`. Its first version passed without the fix: it had batteries, and the mode `mirrored`
already stores the intent.
