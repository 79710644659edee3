# Requests that their owner delays shared the forwarding window

Found by an independent model that tested the clients. A gap in [the earlier fix](forwarding-window-starves-large-write.md).

**Symptom.** Beside two forwarded 4 MiB reads of a limited volume, another volume's forwarded 4 MiB reads took 150 ms each. With a full cache,
forwarded large writes beside forwarded bulk reads waited 3.1 s, and over 2 s in the simulator.

**Cause.** After an expiry at the owner, a volume's class could fill the window to half. That half left no room for a largest bulk request.
And other requests that kept the window over half full shut the class out for 300 ms after each expiry.

**Fix.** With mirror protocol 5, such a class uses extra room of one largest transfer, outside the window.

**Test.** `DelaysNoForwardedLargeReadOfAnotherVolume`, whose longest read fell from 189 ms to below 25 ms, and
`LargeWritesPassForwardedBulkReadsInAFullCache`, whose longest write then took 1.5 s. [A later fix](forwarded-write-loses-its-turn.md) keeps the pause limit.

**Cost and limits.** The owner buffers up to 4 MiB more for each shard. All delayed classes share that room. A limited volume's requests still
hold the window until their first expiry, for at most 150 ms. Beside older firmware the earlier rule applies.
