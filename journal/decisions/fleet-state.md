# Where a fleet rollout keeps its state

The problem: the fleet command can be killed at any time, rerun on another machine, or run twice at
once. A state file or a lock on the operator's machine fails the second case. The options below were
compared on paper; only the chosen ones were built.

## Derive everything, or store a record in each array

The first design stored nothing, and derived progress from each array's image assignment. That tells
which arrays are done, but a rerun loses four things: whether an array has soaked, its baseline, its
duration and pause for the report, and whether a rolled-back array means "halted, do not try again"
or "the operator reversed the night". The last one would reinstall a bad image after a kill.

So the array stores an opaque note, atomically with the command. The assignment still decides
whether an operation has started; the note only adds to it.

## Fixed waves, or waves that fill as arrays become ready

Waves computed from the inventory alone need no state, but an unreachable canary leaves wave 1 empty,
and four arrays then get an untested image. The wave number is therefore in the note, and a wave
takes the first ready arrays until it has its size.

## A lease, or conditional commands

A lease needs a clock, and blocks the rerun until it expires. Idempotent commands are not enough
either: a `start` that was decided before another command's rollback would undo that rollback. The
same held for a `start` that was retried after a lost reply and an automatic rollback. Commands now
carry a request ID and the revision that they were decided on.

The limit per failure domain survives two commands because each starts a domain's arrays in order,
and counts an array as running until it has seen it finish. We first thought that the total limit had no such proof,
because a command skips a full domain. But a skipped array can only replace one that was counted. So when a command starts an array, its count bounds
how many earlier ones in the order will ever run at once. `ConcurrentCommandsWithOutdatedViewsKeepTheTotalLimit` checks that with random durations.

Both proofs assume that the commands skip the same blocked arrays. If an obstacle ends between their checks, one starts an earlier array without
knowing of the other's later one. Counting blocked arrays would let them stop the fleet, and no array can hold a lock for the others, so that stays open.

## What is a regression

A takeover alone is not one, because machines fail. The supervisor already distinguishes a crash of
the image from the loss of the machine, so the fleet reads that verdict. A falling path count alone
is not one either, because hosts shut down; the connected hosts must also lack more paths than before.

## The cost of polling

The first run of 1,000 simulated endpoints failed: every query timed out. One Python process served
them all, on two cores that it shared with the command and with other work. With one server process
per CPU on 32 cores, no array was reported unreachable. The command then used 241 CPU seconds in 83 s.
That has not been profiled; the guess is the TLS connection that each query opens.

## 200 arrays on one VM

| From release | VM | Upgrade | Rollback | Worst wait |
|---|---|---|---|---|
| A provisional 1.0.0 | 32 CPUs | 27 s | 14 s | 235 ms |
| 1.0.0 | 24 CPUs of a shared VM, twice | did not begin | | |
| 1.0.0 | All of that VM, with other tests on four CPUs | 92 s | 43 s | 5.9 s |
| 1.0.1 | Another VM, idle | 29 s | 15 s | 342 ms |

On 24 CPUs, the last hosts could not connect within 60 s; the first attempt may also have lacked memory. The third row had 200 to
500 runnable threads before the upgrade began. We suspected the 125 ms `failure_timeout`, at which the previous release sends 64
heartbeats a second instead of 40. The last row shows that an idle VM is enough. No completed run lost data.
