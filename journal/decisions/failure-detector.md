# The failure detector

## Problem

Heartbeats are small and come from the control thread, so 1.2.0 called a controller healthy while no host I/O completed. Five
places decided failure.

## Decisions

- One I/O-free `FailureDetector`, with its limits in `common/base/timeouts.h`.
- A hang takes 125 ms only if all channels are silent. One channel gets 325 ms, which outlasts one retransmission.
- Stalls add up to 350 ms. Slow threads on both sides and a busy link are excused. Machine pressure or a 1.2.0 partner raise the
  limits to 125 ms and 1.4 s.
- Heartbeats are padded to 4 KiB, so an MTU fault acts as a cut. Comparing the ages of drive commands was rejected untried: uneven load
  would look like a fault.
- A thread's tolerance is 23 ms. With 47 ms, a thread that was 40 ms late made writes wait 80 ms and was never left.
- A starved owner that is solo was never left either, because the rule needed a synchronized cache, and such an owner may not even open
  its side of a session. It is now taken over at [the same limit](../bugs/slow-solo-owner.md) as a mirrored one.
- A new joiner's proof first required a link with no stall at all. A resync's own traffic then delayed its end by 600 ms on a
  congested link. Only a joiner that has failed before has that requirement now.

## Not solved

- A thread that is 18 ms late is tolerated. With the simulator's caches of five frames, that lowers the capacity enough to exceed the
  pause limit.
- One slow drive connection, and an enclosure link whose MTU falls to between 4 and 9 KB, are not detected.
- The lab has no delay, loss or bandwidth faults. Commit e172f16 has an uncompiled draft in `journal/failure-detector-drafts/`.
  The test kernel's tc has tbf, htb and cls_bpf, but no netem.
- The limits were not measured under the reference load, and neither were false takeovers in a long overload.
