# A shard with no volume kept deleted data

Found in the project's documents, and reproduced by an independent model. A controller was down while the last volume of a shard was deleted, and never erased it.

## Cause

A shard learned of the pool only from its volumes' assignments.

## Fix

A shard with no volume gets the pool too. It erases segments, and preallocates none.

## Test

`SoloPoolErasure.IncludesAShardThatBootsWithNoVolume`.
