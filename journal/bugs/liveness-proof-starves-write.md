# A busy path starved a write on another path

## Symptom

Found by an independent model that tested the protocols. A host that polls events once a second wrote 600 blocks a
second on one path. Its one write on a second path was incomplete after 45 s.

## Cause

The history has 256 writes. More than that during a round trip made the new proof useless, whatever they overlapped.

## Fix

The guard watches the range of each challenged write, and records only the last overlap. It keeps up to 256 such ranges
for each host and shard.

## Test

`OnlyAnOverlapVoidsAProofThatOutlastsTheHistory`.

## Cost, alternatives and limits

Each write scans its host's watched ranges, of which there are normally none. A longer history would only raise the rate
at which the fault begins.
