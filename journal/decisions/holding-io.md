# Holding I/O on the last controller, and limiting silent hosts

## Problem

QEMU turns NOT READY into an I/O error, and BUSY after a few retries. A solo controller declared isolation after 125 ms without the
enclosure, which is less than one TCP retransmission, and any controller answered BUSY after 5 s. Separately, four silent iSCSI hosts
held every transfer buffer for 35 s, and connections that never logged in took the descriptors that the enclosure's links needed.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When is the last controller isolated? | After 0.8 s, which covers two retransmissions | Never: its partner may boot and take over meanwhile, and hosts would stay on a path that reports `optimized` |
| Whose I/O does it hold then? | Sessions that never asked for port groups | Everyone's: a multipath host would not move to a partner that has returned |
| How long is a write held? | Until it is aborted, with a liveness proof every 5 s | Without proofs: it could land minutes after its host died |
| What protects a host from silent ones? | A reserve of 1/256 of the budget, and closing stalled sessions while others wait | One free command of any size for each host: 256 hosts could hold 1 GiB on each core |

With the four silent hosts, a 16 KiB read now waits under 1 ms. With 1,100 idle connections and 1,024 descriptors, the longest wait
through a restart of the enclosure was 350 ms.

## Later change

This left a multipath host without `no_path_retry queue` with errors while a solo controller had no enclosure. Its I/O is now held too:
see [not-ready-without-other-path.md](../bugs/not-ready-without-other-path.md).
