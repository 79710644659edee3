# A volume created during a rollback made the array unbootable

Found by an independent model that tested upgrades.

## Symptom

A client created volumes while a rollback lowered the format level from 3 to 2. In 5 of 31 rollbacks with no fault, both
controllers then exited at every boot with `volume 3 has a home map, but no metadata_extents`. Release 1.2.0 could not read
that recovery record either.

## Cause

1. `create_volume` gave the volume a home map although level 2 was pending.
2. `Driver::apply_transition` used the readiness that the controllers had computed at their last poll. The creation could
   commit between that poll and the transaction that lowered the level and released every metadata extent.
3. A configuration change validated the configuration, but not its agreement with the recovery records.

## Fix

- A volume that is created during a rollback has no home map. It has `predates_map`, so that its blocks are `unverified`, not
  `zero`, if the rollback is withdrawn: a write-through advances no checkpoint, so nothing else shows that it was written.
- The mutation that changes the level checks readiness on its own view. After a lost compare-and-swap it runs again.
- `StateStore::commit_transaction` decodes the result of every transaction with the boot's decoder. It also refuses a journal
  pool or a recovery record that the resulting level lacks, which this firmware would accept and an older one not.
- The decoder drops the home map of such a record below level 3. The first transaction stores the repair, even from a controller
  that may own no volume, so the partner's firmware boots again. To recover such an array, reinstall one controller's firmware.

The map of that volume is gone. It existed for one transaction, and new extents read as zeros, so it is needed only for a block
that was written, destaged and discarded within that transaction.

Release 1.2.0's `validate_array_config` and limits were compared with the current ones. It has no check that a valid current
configuration of level 2 can fail.

## Rejected

With only the second change, each creation would add a map that its owner must retire before the level can fall, so a loop of
creations could delay the rollback without limit. This was not built.

## Tests

`tests/sim/scenarios/format_change_test.cpp` submits six kinds of change after each transaction of an activation and of a
rollback, creates volumes continuously, forces an unbootable transaction, and boots the broken store. These tests were not
run on the old code.

On real processes, the old firmware broke a store again. After the new image was installed on controller a alone, the rollback
finished on 1.2.0, and a block that had been written before was read correctly.

## Cost

Each transaction decodes the table once more. That was not measured.
