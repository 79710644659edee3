# Failure detector (issue 22): unfinished, do not merge as it is

## Built
- One I/O-free `FailureDetector`; related timeouts in `common/base/timeouts.h` (not yet the two 150 ms holds).
- A hang takes 125 ms only if all channels are silent. One channel gets 325 ms.
- Stalls of the mirror link (over 16 ms) or a partner's I/O thread (over 47 ms) add up to 350 ms. Slow threads on both
  sides and a busy link are excused. Machine pressure or a 1.2.0 partner raise the limits to 125 ms and 1.4 s.
- Heartbeats are padded to 4 KiB, so an MTU fault acts as a cut. Comparing drive command ages was rejected untried:
  uneven load would look like a fault.
- The joiner's proof (9,000-byte probes, drive connections), with a backoff of up to a minute.
- Simulator: Linux's retransmission timers, delay, bandwidth, loss, MTU and starved threads.

## Tested, in the simulator and unit tests only
- `failover_test`: 23 of 23.
- `SlowFailure.*`: 8 of 9. At 200 writes/s, the delay, mirror bandwidth and MTU sweeps meet 500 ms once, then 50 ms.

## Failing
- `StarvedIoThreadOfAnySeverityCostsOnePause`. At 40 ms per iteration, writes wait 80 ms (target 50); a 25 ms tolerance is
  untried. At 600 ms the takeover works, but the slow joiner opens its session late, which replaces the reported cause.
- Seeds 89 and 168 exceed the 2 s pause limit, undiagnosed. The run of 1..300 had a 40 s limit and may not have finished.
- `AfterHandover.OldOwnerNotifiesHostsOnceTheNewOwnerHas` and `Checks.PauseCheckFailsWhenAHostStaysOnASilentPath`,
  and `FieldFailureCongestion.ResyncEndsOnACongestedLinkAtEveryPriority`, all undiagnosed. These are from a partial run of `sim_test`.

## Not done
- Never run: the three cases, any system test, the fuzzers, clang-tidy, 1.2.0 as partner, thousands of seeds, the
  "Slow failures" table, false takeovers. The firmware was not built.
- `failure-detector-drafts/` is unapplied and uncompiled. **`main.cpp.patch` connects the machine pressure guard: without
  it a busy machine gets the short limits.** `warnings.cpp.patch` puts the cause in the status. `player.cpp.patch` replaces
  the duplicate `lab/scenario/cpu_pressure.*`. `link_impairment.*` needs the lab's namespaces and a delay in the link proxy.
- Lab campaign cycles, docs and changelog.
- Not detected: one slow drive connection, and an enclosure link whose MTU falls to between 4 and 9 KB.

## Test changes to review
Every simulated cut now recovers on Linux's timers, and two new fault kinds shift all seeds. The session fuzzer closes
its session directly, and the shard fixture marks its links proven.

The test kernel's tc has tbf, htb and cls_bpf, but no netem.
