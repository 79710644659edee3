# The overloaded seeds of format level 3

## Problem

CTest runs seeds 1 to 3,000, and allows no failed seed and two overloaded ones. Any change of timing gives each seed another run. Over
one afternoon's commits, the result moved between 0 and 2 failed seeds, and between 1 and 5 overloaded ones. None lost data.
Release 1.3.0 has the same rate: 63 such seeds in 100,000, or 1.9 in 3,000.

## Cause

Nearly all have level 3, a cache of 16 frames and syncs of about 7 ms. A checkpoint of misaligned writes then takes about 35 ms, in
serial steps: read, intent entries, write, flush, final entries, and the marker's labels and commit. That drains 50 to 120 requests a
second, and a burst beside a fault leaves up to 237 outstanding. The requests complete throughout, and the last waits over the limit.

In seed 1405, batches of 1 to 3 records alternated with batches of about 10, and each took a whole commit.

## Attempts

Simulated writes a second at depth 16, with that hardware, misaligned, as the mean of three seeds:

| Change | Before | After | Verdict |
|---|---|---|---|
| One write for both kinds of intent entries. One volume; four | 179; 254 | 183; 255 | Dropped |
| A short log waits for its checkpoint before its next batch. One volume, with one shard; two. Larger writes than in the row above | 103; 84 | 132; 98 | Kept |
| The same without batteries | 113; 81 | 115; 85 | |
| The same with four volumes | 161 | 167 | |

With four volumes, every frame is already reused once per checkpoint, so only fewer serial steps could help.

## What the kept change does not fix

With it, seeds 1 to 3,000 had no failed and no overloaded seed, against one and two just before. **That is mostly chance.** Eighteen
seeds used over two thirds of a limit both times. With that hardware forced on 600 seeds, 7 failed and 8 were overloaded without the
change, and 11 and 10 with it.

So the test is deterministic for one commit, but a later change of timing can fail it without any defect. Its limits and its
workload are unchanged. The allowance for queueing (`tests/sim/array/write_backlog.cpp`) counts two storage delays for a checkpoint,
which is level 2's cost, so it also reports some true overloads of level 3 as failures.

That check has since been [replaced](../decisions/pause-check.md).
