# Level 3 without a journal at the end of a rollback

Listed as a false report when [a paused rollback](paused-rollback-ends-power-loss-protection.md) was fixed. It is none.

The level is still 3 then. The figure for this purpose is `power_loss_protection`, which follows each volume's stored mode, and
`mirrored` is stored before the journal stops. So the status says `none` from the first such transaction.
That a fault could prolong this state was [a real bug](stalled-rollback-ends-journal.md). It now arises only
[beside older firmware](withdrawn-rollback-loses-writes.md).

**Test.** `PowerLossProtectionEndsWithTheFirstVolumeThatIsNotJournaled`, which needed no change of the product.
