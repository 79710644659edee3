# A failed first update of the map lost sectors

Found by simulator seed 6711 of a development build. Release 3f144f6 does not rebuild roots, and cannot have it.

**Symptom.** After an enclosure pause and a crash, a new volume's partly written block gave media errors, with no damage on any drive.

**Cause.** A [blank root is rebuilt](zeroed-map-root-revives-data.md) from its children. The volume's first update stored the child and then
failed, while the owner kept its cached root, in which the block was `zero`. So the retry, with one more sector, wrote the data without an
intent entry. After the crash, the rebuilt root called the block `checksummed`, with the entry of the first attempt.

**Wrong guess.** The merge of the table's two copies, which was new. Both copies were equal.

**Fix.** An update that ends without storing the root drops a cached unwritten root, so the owner sees what a successor would.

**Test.** `InterruptedFirstMapUpdate.*` in `sim_test` fails without it.

**Cost.** If both drives of that child have failed, reads of the new volume fail until one returns.
