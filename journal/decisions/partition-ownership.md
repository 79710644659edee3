# Partitions own the storage, and the planner moves them with their volumes

Format level 4 needs a unit that owns segments, a root and a map. A volume is too small: 1,024 volumes would have 1,024 open stripes and
collectors, and a clone shares blocks with its parent. So a partition holds the storage, and each volume keeps its log, epoch and recovery record.
The cache, the mirror and the front ends then do not change. This entry records the choices that followed from that. None of them was timed.

## A volume that cannot move with its partition

| Option | Result |
|---|---|
| Take a partition only if the controller is eligible for every volume | One damaged descriptor would take an eighth of the array offline |
| Release the ineligible volumes in the same transaction | The simplest invariant: a volume's holder is its partition's, or nobody. But a release raises the epoch, and two rules read a raised epoch as "a takeover was attempted". `ends_before_journal` would stop excluding an old copy of a cache, and a consent to data loss would also cover a damaged journal |
| **Leave their reservations unchanged** | As at level 3. The old holder may still be named by a volume, so a boot exits when it holds a volume without its partition |

## Getting the partition to the only controller that can recover a volume

The holder could infer this from the recovery record, which lists the caches. But it cannot know that the partner's cache is damaged, or that the
partner's recovery fails, and the partition would then move back and forth without end. So the partner asks, in its report, when its own planner would take
the volume. A failed recovery is retried every 5 s, but justifies a handover, which pauses the other volumes, only once a minute.

## Partitions without served volumes

They need a holder, which frees deleted families and returns regions. A handover of such a partition has no volume to drain, and a drained controller could
leave the session while it still holds one. Instead the preferred controller takes it, and losing it is not fatal. A running holder loses it only in a
session: outside one, each controller may judge the other dead or alive differently, and they could take it in turn.

## A 1.3.0 spare

It validates the configuration before it checks the format level, and a volume without extents fails.

| Option | Result |
|---|---|
| A new field for the store's volumes | Hosts then map unknown volume IDs, which also fails |
| A stub with a placeholder extent for each volume | The 1.3.0 enclosure would record deletions correctly. But its offline repair would zero the placeholders' tails, which are the store's data |
| **A stub without volumes, and the configuration nested** | The enclosure needs one more field to find the volume IDs. `tests/system/test_pool.py` boots the real 1.3.0 image as a spare, and it joins |

The stub has no sealed secrets, so `dyad node commit-secret` of 1.3.0 would not seal the keys under the new secret. No stub can prevent that: the command
and the spare run the same validation. The activation must require the new package on each machine.

## Keeping level 4 out of reach

With `max_format_level = 4` in the manifest, the upgrade driver, the fleet's status, the offline status and the 1.3.0 command would each need an exception
for a level that cannot be activated. A second image with the same program and another manifest needs none. It costs 6.7 MB in the build directory.

## Checks

`PartitionProperty` runs the real planner against the enclosure's transaction rules, with crashes, pauses, blank caches, damaged, failing and slow volumes,
moves, drains, creations and deletions. It checks rule S1 after each transaction, and every 80 steps that each recoverable volume reaches its target.
Seeds 1 to 20,000 passed, with 240 steps each. The test runs 200.

Three faults were then added to the planner. The test found a handover before all volumes had drained, and one beside the takeover of an offline volume,
both at seed 3. It missed a release that left the silent holder its partition, so it now checks that too, and finds it at seed 16. The model also missed that a
requested partition waited for the resync of all other partitions, because its slow volumes recover before the final check. A directed test covers that.
