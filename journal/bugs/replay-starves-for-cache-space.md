# A replay starved for cache space

Found by an independent model that tested the log.

**Symptom.** After a power loss, a volume stayed offline for as long as another one was written.

**Cause.** A replay needs frames even for records that a later discard frees. One that found the cache full released its frames and
started over, so it needed them all to be free at one instant, while writers took each as soon as destage freed it. Concurrent
replays defeated each other in the same way.

**Fix.** After two such attempts, a replay asks for priority, which one replay of a controller has at a time. It then keeps its frames
and waits. Every shard destages as if the cache were full, asks the partner to do the same, and donates every second freed frame.

| Rejected option | Reason |
|---|---|
| Let every replay keep its frames | Two could deadlock |
| Give the replay all freed frames | It would stop the other volumes' writes for as long |
| Throttle writes in admission | The partner's writes fill this cache too, and only the partner admits them |

**Test.** `ReplayEndsWhileAnotherVolumeKeepsTheCacheFull`, with one shard and with two.

**Cost.** While a replay waits, other volumes get half of the freed frames.
