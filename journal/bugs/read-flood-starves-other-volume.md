# A read flood starved other volumes

Found by an independent model that tested the protocols.

**Symptom.** While 800 reads of one volume saturated the drives, another volume's reads and compare-and-writes did not complete.

**Cause.** The drive queue had one limit, and the volume that was polled first took all the room that completions made.

**Fix.** A port with less than an equal share of the queue may start a request, up to twice the limit. That also covers the comparator and the journal, which
an order among reads alone would not. At twice the limit, the volumes take turns at being polled first.

**Cost.** The queue can be twice as deep while the shares even out.

**Test.** `ReadStarvation.FloodLeavesAShareOfTheDriveQueueForOtherVolumes`. Without the fix, no read completed in 1.5 s.
