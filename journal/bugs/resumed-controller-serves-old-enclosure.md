# A resumed controller served an old copy of the enclosure's files

Found by the seeds, once they included copies that only one controller can detect. It was not tried on real processes.

**Symptom.** One controller is paused, the files are copied, and it resumes as the enclosure starts on the copy. Of 15,000 seeds, 297
used the copy, and three more read a stale counter, 10 to 16 ms after the swap.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The controller fenced its partner and served before a heartbeat had read the refusal | A restarted enclosure gets only heartbeats until the partner has posted to it, or for 500 ms |
| A refusal has only a position, which a copy passes if it lacks just the last checkpoint. The seeds found this after the first fix | That refusal requires the next generation |
| A partner that booted on the copy exited without posting, and a blank cache then served it | It posts first, unless the other controller already holds a volume. A boot waits up to 1 s for a booting partner to open its cache |

Two existing tests failed with the first version. Isolation ended during the 500 ms, and a boot that read another boot's refusal waited before it had
checked its own cache file.

**Tests.** `OldEnclosureCopy`. The seeds now pause a controller in half of their swaps, and use copies that lack only a commit.

**Cost.** After a restart of the enclosure, a controller without a running partner waits 500 ms longer. While one controller's boot refuses the
enclosure, the other takes no volume, even if the refusing cache is the wrong file.

**Limits.** The enclosure of release 1.2.0 does not reveal its restarts. A partner that takes longer than those times counts as down.

## What cannot be fixed

With both caches blank, every byte that any node can read after the restore of a whole directory is the same as if all nodes had lost power at the
instant of the copy. Without batteries the array must then serve with no operator, so it serves the copy too. A controller that was paused since the copy,
and whose partner is down, is in the same state as if the partner and the enclosure had failed at that instant, and must take over. Only a fourth node
could tell these apart. The case is `old-enclosure-and-blank-caches`.
