# The probe of an I/O thread underestimated its delay

Found by `StarvedIoThreadOfAnySeverityCostsOnePause`, after other fixes had changed the simulator's timing. On the earlier code, 5 of 12 seeds show it.

**Symptom.** A thread with iterations of 20 ms was never left, although writes waited 60 ms and the test allows 50.

**Cause.** A write waits for three iterations if its connection is on the slow thread too. The probe waited only for the rest of one, 10 ms on average.

**Fix.** The probe is posted a second time from the thread itself, so it includes a whole iteration. Lowering the tolerance was rejected: it would
also count the single preemptions of a busy machine.

**Cost.** A thread whose every iteration is slow counts as failed at about 14 ms instead of 35 ms. This was calculated, not measured.
