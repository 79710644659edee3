# A compare-and-write got the read error of an earlier one

Found by an independent model that read the code, and then reproduced in the simulator.

**Symptom.** A compare-and-write's drive read failed after its connection had closed. The drive recovered, and the next one of that block still got a media error.

**Cause.** The `Comparator` keeps its snapshot across retries, and only a request consumed the snapshot's error.

**Fix.** A request that locks the range anew discards a failed snapshot.

**Test.** `CompareAndWriteGetsNoReadErrorOfAnEarlierOne`.
