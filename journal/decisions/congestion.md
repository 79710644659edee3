# Congestion is not failure

## Problem

On five machines, 1.3.0 completed 41% of its peak at three times a link's capacity, and had dozens of false takeovers. A resync ran at 88 MB/s, which its 256 KiB
for each shard and round trip predicts. An enclosure round trip of 35 ms caused a takeover with no load. Neither the simulator nor the lab had a link that several connections share.

## The model

`lab/link_proxy/bottleneck.h` serves both. A FIFO queue has a size, and a connection may send while the queue has room or it has less than an equal share. That is the steady state of Reno without its losses.
A limit on bandwidth alone would not do: the simulator's had an unbounded queue for each pair of machines, so a heartbeat never waited behind a host's data.

## Reproduction

The simulator at level 3, with links of 40 MB/s and a queue of 100 ms. Four hosts at depth 256 offer 240 MB/s of 4 KiB writes, and two reads for every three writes. Each run lasts 6 s.
A closed session is counted on both controllers. The second column is the new detector with the first version of the mirror link's windows.

| Limited | Before: closed sessions; MB/s | After | First verdict before |
|---|---|---|---|
| The mirror link | 10; solo on an unlimited link | 0; 76 | The mirror link has been slow |
| One enclosure link | 16; the same | 0; 77 | The mailbox has stalled |
| Both enclosure links; the hosts' links | 0; 36 and 39 | 0; 36 and 39 | |
| Both ports | 8; 1.8 | 0; 25 | The mirror link has been slow |
| Both ports, 80 MB/s and 5 ms each way | 8; 1.3 | 0; 50 | The same |
| All links | 8; 5.7 | 0; 14 | The same |
| All links, only 20 ms each way, little load | 8 | 0 | The same |
| One enclosure link, only a round trip of 35 ms | 12 | 0 | The mailbox has stalled |

## Decisions

**A busy link is never slow.** 1.3.0 excused a link above 50 MB/s only while the control channel was fast, which a FIFO queue rules out. A fixed threshold is wrong either way: 50 MB/s fails every
slower network, and 4 MiB/s keeps a 10 Gbit/s link that has fallen to 100 Mbit/s. So it is a quarter of the link's own peak, between those two.

**A smaller window tells a queue from a delay.** Both give a constant long round trip at a high rate, so no passive measurement separates them. Only the mirror link has this test.

**A delay counts only against the enclosure link's.** Solo commits on that link, so leaving the mirror link gains nothing if both are slow.

**Limits on silence follow completed round trips,** and only the shorter one of two in a row. Otherwise one pause of the enclosure would slow the next takeover for seconds.

**The mirror link's congestion window applies only on the detector's evidence.** A window that always followed the records' latency would collapse under a busy core.

**Background commands follow the heartbeats' round trip,** and wait in the drive client, below every caller.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Equal targets for the shards' congestion windows | With forwarding, 33 of 41 MB/s, and 41 with one shard. Multiplicative windows never become fair | A small window discounts the delay: 44 MB/s |
| Wrong guess: forwarded small requests fill the queue | Limiting them alone gave 34 MB/s | Kept, for the heartbeats |
| Live records obey the window beside forwarded writes of 1 MiB | 12.6 MB/s and waits over 2 s, against 32 without. Those messages make the queue, and wait for the records | Records ignore it for 1 s after a large message |
| The window on an overloaded machine | The lab completed 11,700 op/s through 20 MB/s, where 1.3.0 had 13,900 | It does not apply under CPU pressure |
| Background commands unlimited once the cache is 92% full | 57% and 67% of the peak on shared links: each burst filled the queue, and hosts timed out | Always limited, with a floor of a quarter: 93% and 100% |
| A background window of at least one command | Six shards of 256 KiB are 75 ms of a 20 MB/s link | Larger commands are paced |
| The background window only on a busy link | After a fast prefill, 20 MB/s is below a quarter of the peak. Level 3's scrub then left hosts 300 to 1,500 of 3,000 op/s | It needs only 4 MiB/s, and the scrub pauses: 3,000 op/s |
| A target of 16 ms for background commands | Small writes beside destage waited 130 ms, since their own windows shrink under jitter | 8 ms: 46 ms |
| 55 ms between heartbeats for any cause | A controller that was 11 ms late in each iteration stayed, and a seed failed its pause limit | Half of that while its threads explain the delay |
| A busy partner's lateness decays | The pool's preallocation after each reboot cleared it, and a slow partner rejoined every 2 s | It stays as it is |

Rejected untried: a window whose base follows the latency. Each shard would take the others' queue as its base, so the queue would grow without limit.

## Long runs and seeds

30 simulated minutes at three times the peak had no closed session, and kept 96% of the peak on one port, 99% on both, and 96% on all links (with a host timeout of 1 s). The run of the mirror link with forwarding was
stopped before its end, and the other four cases ran for only 3 s. Without the background window, small writes beside destage wait 1,241 ms instead of 46.

Seeds 1 to 3,000 had no failure, 9 overloaded seeds and 1 degraded. Level 4's 400 seeds and the 90 with mixed traffic had none of these.

## In the lab

Single runs of 8 or 10 s at level 3, with two cores for each controller and the skewed load from four hosts. The 32-core VM was busy: tasks waited for a CPU about half of the time.

| Limited | Firmware | Offered op/s | Completed | False takeovers |
|---|---|---|---|---|
| Both ports: 60 MB/s, 2 ms | 1.3.0 | 15,000; 67,500 | 14,900; 13,600 | 0; 4 |
| | This one | 21,000; 63,000 | 18,000; 19,400 | 0; 0 |
| | One of each | 63,000 | 18,600 | 0 |
| The mirror link: 20 MB/s, 1 ms | 1.3.0 | 50,600 | 13,900 | 0, presumably excused by the CPU pressure |
| | This one | 14,300; 50,600 | 13,200; 13,100 | 0; 0 |

On the mirror link this release still answers about 20,000 requests of a run with a retry, where 1.3.0 had none. Presumably they wait in the scheduler instead of the network, whenever the CPU pressure pauses.
A resync of 563 MiB over 200 MB/s with a round trip of 5 ms took 3.1 s, against 6.7 s.

Without a limit, the proxy carried 149,700 of 150,000 op/s for 5 s, with a longest wait of 53 ms. Its busiest thread ran for 17% and waited for a CPU for 83%, so the report said `SATURATED`.

No run used separate machines, or a network that loses packets.

## The late retry after a hang

At full size, `host_retry` read 970 ms in runs whose longest wait was shorter. At `--scale 0.1 --hosts 30`, three of six hangs read 830 to 848 ms, with longest waits of 205 to 218 ms. **No host waited.**
Each I/O reactor counted a host's first request for itself. From reading: about 1 s after the hang, a host's idle path to the hung controller times out, `dyad-host` probes all paths, and may continue on the survivor's other port.
A host now counts once for the controller. Six more hangs read 16 to 30 ms. The longest waits did not change.

## Not solved

- With all five links behind 20 MB/s, hosts with a 250 ms timeout keep resetting their paths, and complete 6.4 to 6.8 of 7.8 MB/s. A write passes the queues four times, beside a hold of up to 150 ms.
- Writes of 1 MiB that are forwarded over 40 MB/s exceed that timeout too.
- A controller whose port has a pure delay stays while its links are busy. One seed with mixed traffic waited 6 s behind a round trip of 45 ms.
- The model loses no packet, so no test shows two retransmission timeouts of a heartbeat in a full queue.
