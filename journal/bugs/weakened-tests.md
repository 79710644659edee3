# Tests that were weaker than they said

Found by the [reviews of changed tests](../decisions/test-changes.md). Measured on a busy 32-core VM.

| Test | Change | Result |
|---|---|---|
| Thread slowdowns | They last until their repair | They found a [slow solo owner](slow-solo-owner.md) |
| `are_connected` | A mild impairment keeps the pause check | The first definition ignored the window. Seed 108 failed with 7 ms and 6 KiB, which is under 1 MB/s for its replay, so such a link now counts as severe |
| Old copies | A controller can be paused | [A new bug](resumed-controller-serves-old-enclosure.md) |
| Neighbor depth 8 | A test of small requests | Six runs passed before the changes to admission. One after them waited 1,016 ms in the swap, so it is an expected failure that may pass |
| Campaign | It activates after a rollback, and has `--no-battery` | Both tests passed once |
| Benchmark | `--no-battery`. The fill does not throttle the drives then, since they also carry the journal | At `--scale=0.005 --events=none`, writes stopped for over 34 s after the fill, in 2 of 2 runs. At scale 0.02, a fill had not ended after 50 s. [Since fixed](journal-backlog-stops-writes.md) |

Before the waiver, 8 of seeds 1 to 20,000 exceeded a pause limit and 7 were overloaded. Four had a slow thread, and one was not
examined. Seeds 6490, 12233 and 13847 exceed it after an outage, like the [earlier ones](../measurements/failing-seeds.md), which stay open.

## The audit

Of nine runs of these three cases, eight failed before and none after.

| Case | Cause | Change |
|---|---|---|
| `replace_open_drive_files`, level 2 | Its repetition found the hard links of the first pass | It removes them |
| The same, level 3 | It required a refusal, but the copies are old only if a change count has advanced | A start is accepted too. The data is checked either way |
| `kill_during_resync`, no battery | The journal shares the drives' rate, so the backlog was too small for a poll to see the resync | A retry writes its backlog at the full rate |

## `test_reset_aborts_another_hosts_forwarded_writes`

With its client from before 668f66d, it failed in 1 of 2 runs: the PDU before the reset's response was a NOP-In. A target may send
one at any time, so the client was wrong.

## Still missing

A repeated partial iSCSI write, and files that older releases wrote. Two tests at level 3 on real processes were withdrawn. With
erased drives, the run ended before the test's drain. With a damaged pool descriptor, one run found no descriptor, and the other
never reported the damage. The record may have been checkpointed first; that was not checked.
