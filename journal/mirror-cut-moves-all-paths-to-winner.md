# A cut mirror link moves all paths to one controller

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** With portal takeover, the mirror link is down, and later the owner fails.
All paths end together, and a host with Linux's defaults waits 10 s.

**Cause.** See [mirror-cut-prevents-takeover-for-hosts.md](mirror-cut-prevents-takeover-for-hosts.md).

**Test.** The case `mirror-cut-moves-all-paths-to-winner`, an expected failure.
