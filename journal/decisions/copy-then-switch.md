# A volume converts by a copy and one switch

## Problem

Volumes must move between home extents and the store under load, in both directions, and survive any fault meanwhile. The two layouts differ in their
journals, their checkpoints, their checksums and their treatment of failed drives.

## Options

| Option | Why not |
|---|---|
| A cursor that splits the volume: the store below it, extents above | Two destagers share one checkpoint, and a record can span the cursor. Each move of the cursor must be durable before either side acts on it. A failed drive blocks half of a volume. A reversal needs a second cursor |
| The store as an overlay on the extents | A discard needs a tombstone that means "do not read the extents". It does not work in the other direction |
| Copy through the log, as host writes | Every byte crosses the cache, the mirror and, without batteries, the journal. It takes the hosts' cache space |
| Both journals during the change | A replay must choose between two journals with different tails, and 1.3.0 must never see that state |

The choice is to serve a volume wholly from one side, copy to the other, and switch with an empty log. No existing read, replay or recovery changes. A defect of the copy
matters only if the switch follows it, and any doubt is resolved by dropping the copy.

## Costs

- Writes during a volume's copy reach the drives twice.
- A volume needs room for its whole copy. The split cursor could free extents behind it.
- The switch holds one volume's writes, and may slow them before that. In the simulator, a flood on drives of 8 MiB/s waited 783 ms.

## Wrong guesses

- A store that is created again after a rollback began its partitions at epoch 1. The simulator's audit of single writers rejected that, so `removed_partition_epoch` carries the last one over.
- The first 1,300 seeds passed, but proved little: the workload's long discards had emptied the volumes, and each copy took milliseconds. Seeds now fill their volumes first, limit the copy's rate, and store cursors often.
- `--accept-data-loss` refused all of level 4, and the enclosure needs every drive while a volume is in extents. So one dead drive would have kept the whole array offline for good. It now accepts drives in that state.

## Evidence

- Of seeds 1 to 2,500, with 52,434 faults, none failed, and seed 1582 was overloaded by 206 ms. The run as a whole failed its check of long queues, which took 33.4 s with a limit of 31.7 s.
  That limit does not allow for a conversion's second write.
- Without the limit on the checkpoint, 43 of 300 seeds of `dyad-sim --conversion` fail. So the seeds can see a lost write of the copy.
- Without the reset of the cursor in `--accept-data-loss`, `test_lost_drive_costs_no_block_of_a_copy_back` gets media errors.
- The seeds found that a rollback could erase host reservations. The controller that lowered the level compared its predicted records with the enclosure's, which had erased them, and applied that difference to the configuration.
- Delaying the slowing of writes by 10 s did not shorten the waits on nearly saturated drives: 1.0 and 1.1 s, against 1.1 s. It was not kept.
