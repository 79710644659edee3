# A flapping mirror link could reset the rejoin's backoff

Found by `FlappingMirrorLinkStopsDelayingHosts`, after other fixes had changed the simulator's timing.

**Symptom.** Hosts paused in four cycles of a flapping link, where three are allowed.

**Cause.** Each controller counts slow failures in memory. Both reach their verdict within one tick, and the loser reboots. When the earlier
survivor lost, the count started over.

**Fix.** A boot whose partner reported a slow link before their first session reaches that verdict two ticks later. Sending the count in the
report would be exact, but needs another field in it.

`LowMirrorBandwidthOfAnySeverityCostsOnePause` showed the same mistake in the proof. The rebooted controller suspected nothing, and ended its
full-size probes at once, so a link that was slow only in its direction passed. It now proves the link for 1 s while its partner reports the failure.

**Cost.** 50 ms more, if only that boot sees the link as slow.
