# A new holder accepted a root from before a checkpoint

## Symptom

Found by a review of format level 4, and then reproduced in the simulator. If no drive that answered had the newest
root, a new holder continued from an older one, and hosts read older data without an error. That takes three faults:
copies of one root that are lost, stale or more than 100 ms late.

## Cause

The only lower bound for a root was the partition's marker, which is raised at most every 5 s. The volumes' markers
were above the older root's applied LSNs, so the caches had released the records and nothing destaged them again.

## Fix

A volume's marker follows the root that has its LSN (rule S6), so it is a lower bound that costs no write. The
partition's assignment lists the checkpoints, and the root search refuses a root that lacks one. It then waits with a
named cause, writes nothing, and continues if a late drive has a newer root.

- The epoch is compared too, since an applied LSN of an earlier epoch can name records that a takeover has cut off.
- The check is in the search, and not in the opening of a volume. By then the holder would have committed a root that
  outranks the right one, and offline volumes would not count.
- Raising the partition's marker with every root would also detect the loss of a root that raised no volume's marker,
  such as one that only names new journal segments. It would add a write of the enclosure's store to every commit, so
  that case remains undetected for up to 5 s (KI-73). [A marker for each root](../decisions/root-marker.md) later ended it.

## Test

`*StaleRoot.*` in `sim_test` and in `partition_store_test`. `ModelArray` gives the checkpoints to every new holder, so
the seeded model test also shows that no valid root is refused.
