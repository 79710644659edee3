# A cut mirror link moves all paths to one controller

Found by an independent model that tested the network.

**Symptom.** With portal takeover, the mirror link is down, and later the owner fails.
All paths end together, and a host with Linux's defaults waits 10 s.

**Cause.** See [mirror-cut-prevents-takeover-for-hosts.md](mirror-cut-prevents-takeover-for-hosts.md).

**Fix.** See the same file.

**Test.** `test_multipath_host_regains_its_paths_to_a_partner_without_a_mirror_link` fails without the fix.
In the tester's script, the longest wait fell from 10,022 to 251 ms.
