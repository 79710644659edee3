# A large write outlived its liveness proof

## Symptom

Found by an independent model that tested the clients. A round-robin host's 4 MiB write got 0x300 about 170 times beside
its own 8,000 small writes a second.

## Cause

Each slice is checked against the history of 256 writes. Once that no longer reached back to the proof, the write was
suspect without any overlap, and its retry began again.

## Fix

The guard watches the range of a write from its first slice, as it does for a challenged write.

## Test

`OnlyAnOverlapStopsAWriteWhoseSlicesOutlastTheHistory`.
