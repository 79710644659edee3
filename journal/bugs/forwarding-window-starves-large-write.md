# A limited volume's requests kept a large one out of the forwarding window

Found by an independent model that tested the protocols.

**Symptom.** Beside 32 forwarded reads of a volume that was limited to 4 MB/s, a forwarded 4 MiB write to another volume
waited over 45 s. It now takes 0.1 s.

**Cause.** A request that did not fit kept no space, so each smaller one took what the last had freed. Small reads were
forwarded before all others.

**Fix.** The `Forwarder` keeps space for the request that has waited longest. The wait of a volume's class starts again
when that request is forwarded, or when one of the class expires at the owner. For 300 ms after such an expiry, the class
fills the window only to half. That uses no knowledge of limits, so it applies to a stalled volume too.

**Test.** `LargeReadsLeaveTheForwardingWindowToAWaitingWrite` and `SmallReadsLeaveTheForwardingWindowToAWaitingRead`.

**Cost.** A limited volume's forwarded requests can wait 300 ms longer while others fill half the window. Another volume's
request can still wait for the 150 ms for which the owner holds a limited one.
