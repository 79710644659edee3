# The fault campaign

Each file in `scenarios/` injects one fault into a settled array under aligned 4 KiB I/O. That misses faults during
failback, conflicting partial-page writes, and state that accumulates over many cycles.

## Design

- The campaign generates a scenario, so it shares the player and all checks, and a failing sequence can be printed and
  shortened by hand.
- Kinds are drawn without replacement, so CI's 16 cycles reach all 16.
- `when = "resyncing"` fails a run if the resync ends first, and a 64 MiB cache can resync in 60 ms. The campaign uses
  `paired`, which only records how many volumes had not cut over.
- Undoing a fault within 2 s can hide a stall, but holding each one that long would double the run. One held fault in
  ten lasts longer than the limit.
- Drive errors and full file systems are directed tests (`tests/system/test_storage_faults.py`), because media errors
  and unbounded waits are legitimate there.

## Results on 2 shared cores

| Run | Load average | Operations | Errors, lost writes, stale reads | Longest wait | Verdict |
|---|---|---|---|---|---|
| Seed 1, 16 cycles, `--cores 1` | 16 | 178,384 | 0 | 508 ms | Pass |
| Seed 2, 80 cycles, `--cores 2` | 17 to 38 | 569,698 | 0 | 5,425 ms | Fail: 13 events over the pause limit |
| Seed 1 again, under pytest | 23 | not recorded | 0 | 3,557 ms | Fail: 17 events over the pause limit |
| Seed 2, first 16 cycles | 23 | 83,690 | 0 | 4,559 ms | Fail: 8 events over the pause limit |

In the second run the player's own `run 61ms` step took 1.4 s, so CPU starvation is the probable cause. That is
unconfirmed until both seeds have run on an idle machine.

## A takeover waited for drives that reject writes

With the drives' file system full, controller a was restarted under write load. b fenced a's two volumes but did not
recover them, because safety rule 7 first journals the records that may lack a second copy. a returned after 0.3 s, and
the volumes were still offline 50 s later. Once space is freed they recover, with no host error and nothing lost.

| Option | Outcome |
|---|---|
| Resync the partner before the epoch is persisted | Rejected on paper: the partner cannot know which of its records are cut off |
| Start the journal above the tail, and unlist the partner | Rejected on paper: until the cutover, one cache loss would strand data that the other has |
| A restarted owner discards its unacknowledged tail | Rejected on paper: it trusts `complete_lsn`, which has no checksum, and does not cover `solo` |
| The last two departures in ownership.md | Chosen |

The cutover also required a journal that was not waiting to retry, so with failing drives it happened only by chance. It
now requires only a drive connection. The directed test then found that the new owner refused a partner that had
committed more than it had itself. The system test is no longer an expected failure, and requires `redundant`.

## Results on a 32-core VM

Seeds 1 to 8, 144 cycles each, 3 hosts, each campaign on 4 CPUs, at 96fe8f4: 1,263 rejoins and 48 million operations,
with no host error, lost write, stale read or second writer. The longest wait was 447 ms. Seeds 1 and 2 passed, so the
failures above came from CPU starvation.

Seeds 11 to 17, 136 cycles each, on 3 CPUs each, at e9400e2: 1,211 rejoins and 24 million operations, with every promise
kept. The longest wait was 478 ms.

At cc48dbc (1.1.0, with the real 1.0.0 as the previous image), seeds 701 to 707 ran 150 cycles each: 1,018 takeovers and
26 million operations. Every promise held.

At 5fe805b (with 1.0.1 as the previous image), seeds 1 to 8 ran 144 cycles each, with 3 hosts, each campaign on 4 CPUs of its own:
1,400 rejoins, 1,032 takeovers and 29 million operations. Every promise held. The longest wait was 394 ms.
