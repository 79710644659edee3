# Paused connections kept megabytes of uncharged input

Found by CI.

**Symptom.** In `test_hosts_that_never_read_leave_memory_for_another_host[in-capsule-write]`, the controller grew by 151 to
213 MiB. The bound is 192 MiB.

**Cause.** An io_uring multishot receive takes the whole socket buffer in one iteration. A queue that paused at the first
32 KiB charged only those, and its stream kept the rest: 2.6 MB in the unit test. The amount depends on how far the host
gets ahead of the controller, so the test grew by 62 MiB on a 32-core VM, and by 197 to 267 MiB in ten runs on one of its cores.

**Wrong guess.** It was taken for a regression since 3f144f6, after one passing run there. The poller and the stream had not changed.

**Fix.** A receive takes one buffer. A stream that fills it is polled, with one bounded read per iteration as before.
The growth was then 71 MiB in each of 20 runs, ten of them on one core.

**Test.** That test, and `KeepsAtMostOneReadIfInputPausesDuringABurst`.

**Cost.** One submission entry for each receive. `io_benchmark echo` with 60 connections at depth 3 took 6.2, 6.1 and 4.8 µs
of CPU per round trip on io_uring, and 6.5, 6.1 and 5.3 µs on epoll, alternately on a busy 2-core machine.
[event-loop.md](../decisions/event-loop.md) has the earlier figures.
