# Telemetry: where to measure, and where to keep events

## The cost of measuring each request

Latency histograms by volume and by host need an update for every request, whose whole budget is a
few microseconds. The meter is a decorator of `VolumeService` on the connection's reactor. Measuring
in the shard would have missed the wait in its queue, and would have seen a forwarded request twice.

A loop over 96 volumes and 60 hosts, with a volume service that completes at once, gave this CPU time
per request beyond the bare service. Three runs each, on a 2-core VM that was also compiling:

| Design | Cost |
|---|---|
| A clock read and three updates at each completion | 84 to 86 ns |
| Completions copied to a batch of 32, with one clock read for each batch or loop iteration | 31 to 46 ns |

The guess for the first design was 30 ns. In `perf`, under 4 KiB load on 96 volumes, it took 3.0% of the
I/O threads' samples, a third of that in its two hash lookups. The second design also tests a request's
status once instead of three times; the two gains were not measured apart. A direct-mapped table in
front of the hash tables has not been tried.

Counters are relaxed atomics with one writer. A scrape therefore takes only pointers from an I/O reactor,
and not up to 1.9 MB of counters. CPU time for one `GET /metrics`, with idle ticks included:

| Volumes | Reply | I/O thread | API thread |
|---|---|---|---|
| 96 | 0.3 MB | 0.07 to 0.09 ms | 7 to 9 ms, of which about 6 ms is paid by any request |
| 1,024 | 3.3 MB | 0.9 ms | 37 ms |

## A pause is not a latency

A request that cannot start for 150 ms is refused and retried, so the longest latency of a 5 s stall is
150 ms. The meter joins a volume's refusals into one pause if each retry arrives within 20 ms. Without
that limit, a refusal that the host retried on the other controller would count until failback.

Requests that wait at a dead controller are invisible, so the phases of the takeover stand in for them.
The partner's last heartbeat dates its failure only to within 25 ms, which is half the target. But
a mirrored write succeeds only if the partner works after its arrival, which dates the failure closely.

The first version used the completion of any request, and reported `detect` as 131 to 147 ms for a hang
under a 200 ms timeout. The first guess was late completions, but using arrival times changed nothing.
Comparing with the time of the SIGSTOP showed successes about 25 ms after it: reads that miss the cache
are confirmed by the enclosure, not by the partner.

## Where events live

| Option | Verdict |
|---|---|
| In the configuration on the drives | Not built. Each event would be a transaction that competes with the takeover it describes, and an enclosure outage could not be recorded |
| New mirror messages | Not built. Release 1.0.0 closes the session on an unknown message |
| Extra fields in the controller report, and a local file | Chosen. Release 1.0.0 ignores the fields, and an upgrade from it and a rollback to it ran under load |

The receiver keeps only the latest report, so the sender repeats events until they are acknowledged. An
event is sent as soon as ownership changes, and is amended later: in an upgrade, the controller that
handed over restarts within about 100 ms.

## Libraries

Debian ships prometheus-cpp only as a shared library. A firmware image that needed it would not boot on a
machine that was installed for the previous release, so `api/metrics.cpp` writes the text format, and
`promtool` checks it.
