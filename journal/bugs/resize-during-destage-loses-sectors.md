# A resize during a destage lost the sectors that it added

Found by an independent model that checked a record of requests. A volume with a short last block grew while that block was in a batch, and the table's
drive then had an outage. The block gave media errors.

**Cause.** The batch read the volume's size twice. With the old size it skipped the merge and its intent entry, and with the new size it skipped the intent
entry of a short block. So the data was written under the old checksum, and the retry no longer had records for the whole block.

**Fix.** A partial page records whether it was short when it was added.

**Test.** `InterruptedShortLastBlock.KeepsItsSectorsIfTheVolumeGrowsBeforeItsBatchCommits` failed before the fix. Its first version failed one drive and passed,
because the table's second copy took the entry. The finder's script passes.

**Cost.** None.
