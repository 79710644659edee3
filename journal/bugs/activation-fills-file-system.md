# An activation filled the drives' file system

Found by an independent model that tested upgrades.

## Symptom

With 80 MiB free, a cache of 32 MiB and no warning, `upgrade activate` stopped all writes.

## Cause

Level 3 allocates the enclosure's reserve, and each half of the journal pool preallocates one cache. Neither the activation nor the
preallocation looked at the free space. A new array on such a file system stopped in the same way.

## Fix

- The conversion to level 3 needs four times `cache_size` free. The command, the announcement and the final transaction all run it.
- A shard preallocates a segment only if the rest of the pool's preallocation fits, with a margin of a quarter of the cache. It
  looks again every second.

Stopping at a fixed amount of free space was rejected without a trial: the figure arrives with heartbeats, and a small pool is written
faster than that.

An independent model that tested the operator's tools also showed that an activation with no drive capacity for the checksums was
accepted, and stayed in `raise-format`. The command now refuses that too.

## Tests

`ActivationTest`, and `test_journal_pool_is_not_preallocated_in_a_file_system_that_it_would_fill`, which fails on the old programs and
passes. The original reproduction now gets `format level 3 needs 128 MiB on the drives' file system`.

## Cost

Journal writes to a pool that is not preallocated are slower.
