# An outage of a table copy's drive hid a lost block from a rollback

Found by an independent model that reviewed the [second copy](table-sector-loses-64-blocks.md), before any release. A read of a corrupt block failed
while one copy of its table sector was unreadable. A rollback to level 2 then proceeded, and served the block as data.

**Cause.** The block might have matched the unreadable copy, so the read reported no loss, and nothing else remembered it.

**Fix.** Every mismatch makes its range a suspect, which the markers list and a rollback waits for. Only a mismatch with both copies is also reported as
a loss. A suspect that has a record stays one until its destage, since its home cannot be judged before that; this part has no test of its own.

**Test.** `RollbackWaitsForALostBlockThatWasReadWithOneTableCopy` failed before the fix, with either copy. That model's script passes.

**Cost.** Such a read's error takes up to 250 ms, and a rollback waits until the drive returns.
