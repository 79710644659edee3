# Release 2.0 runs beside 1.3.0 and nothing older

The new store and scheduler change the files that carried five mirror protocols and the rollback below format level 3. Each path would have
had to work with level 4 too. Removing them took 935 lines out of `src/`, and added 219.

| Option | Verdict |
|---|---|
| Remove only mirror protocols 1 to 4 | No image that lacks level 3 could then run beside this one, so the lowering would be unreachable |
| Also require level 3 before the upgrade | It would remove the path without metadata, but old data would need 1.3.0 to open |
| Open and activate levels 1 and 2, and never lower below 3 | Chosen |

What stays, and why:

- The markers still list suspect pages, because 1.3.0 reads them if an array returns to it and then lowers its level.
- The witness still accepts a store whose version fell, as the enclosure of 1.3.0 can lower it.
- Enclosure protocol 1, since a firmware upgrade does not replace the enclosure's package.
- The general steps of lowering a level. Only the agent's unit tests reach them until a higher level exists.

Checked once with real firmware, under load: spares of 1.0.1 and 1.2.0 join a 2.0 array, and a 2.0 spare joins a 1.2.0 array. Both old releases
refuse the 2.0 image.

## The simulator's seeds

Every seed now runs firmware that offers level 3. Before, 35% did. The share that starts at level 3 is 25%. With 75%, and an activation
in 60% of the rest, seeds 1 to 15,000 gave:

| Result | Seeds |
|---|---|
| Wrong answer, loss or crash | None |
| Failed for a pause limit | 7138, 8872, 10549, 12078, 12841, 14033, 14642 |
| Overloaded | 309, 639, 1935, 3200, 4442, 6956, 10164, 10720, 12294, 13545, 13892, 14013 |

With the report of a pause disabled, all seven completed and passed the data check. The largest excess was 2.1 s, in seed 8872.
17 of the 19 have a cache of 64 KiB, most with syncs of up to 4 to 8 ms, which is the [known cause](../measurements/failing-seeds.md#seeds-1-to-100000).
The other two have drives capped at 2 MiB/s. No fix was tried.

So seeds 1 to 3,000 have three overloaded seeds with 75%, and a run allows two. With 25% they have two. The allowance was not raised.

With level 3 as the default of the directed tests, two performance tests failed: `NoisyNeighbor.QuietVolumeDoesNotWaitBehindAFloodOnTheMirrorLink`
(a slowdown of 51, where it allows 2) and `MixedTraffic.SmallWritesOfTheSameVolumePassBulkWritesThroughACrashAndASwap` with 32 KiB (5.9 MB in 250 ms,
where it needs 8.4). Neither is diagnosed. Four others depend on level 2 in their set-up. So that default stays 2.
