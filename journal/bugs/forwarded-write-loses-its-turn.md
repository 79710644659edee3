# A forwarded large write lost its turn in a full cache

Found by a review of the tests: `LargeWritesPassForwardedBulkReadsInAFullCache` has no fault, but allowed 2 s instead of 1 s.

**Symptom.** Forwarded writes of 1 MiB waited 1.5 s, where the drives absorb all outstanding writes in 0.63 s.

| Cause | Fix | Longest wait |
|---|---|---|
| The owner counted a request's age from its own first sight of it. A write that had waited for the forwarding window then waited for the owner's whole queue | Mirror protocol 5 carries the age | 1.13 s |
| The first write of a queue expired every 150 ms while frames accumulated for it. During its round trip, later and smaller writes took them | They wait up to 25 ms for its retry | About 0.7 s |

The frame claim did not help, since the priority that a volume's own backlog gives stays below that of an overdue write.
`RetrySeniority::reserve_turn` was rejected by reading, because it would also hold other volumes' writes.

**Test.** The same one, with its limit of 1 s.

**Cost.** Each forwarded request is 8 bytes longer. With a full cache, a large write that its host abandons delays its volume's next one by up to 25 ms.
Beside older firmware, the first cause remains.
