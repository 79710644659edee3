# Separate machines

Every other test runs all nodes on one kernel. There, a killed process resets its connections, its unsynced writes stay in
the page cache, and a cut link is a proxy whose kernel still acknowledges segments and completes handshakes. The simulator
models the real cases, but only as we understand them.

## Questions

1. **Power loss with no reset.** Does the partner take over, and do hosts leave the silent paths, within the 2 s promise? Does
   the controller return with a cache file that has lost pages, and refuse to trust it (safety rule 11)?
2. **Real partitions.** With packets dropped, in one direction or both, TCP backs off and `connect` hangs. Does exactly one
   controller serve, and does the array become redundant soon after the partition heals?
3. **The enclosure's syncs.** If its page cache is lost, is every acknowledged write still there: while mirrored, during
   heavy destage, while solo, and when the solo controller's cache is lost at the same moment, so that only the drives remain?
   Would the test notice a missing sync?
4. **Operations across machines.** Do `dyad init`, `dyad enroll`, an upgrade and a rollback work when the nodes share no
   file system, address or clock?

The smallest set that answers them is four machines: the enclosure, two controllers, and one for the hosts, which must stay
up to keep the histories.
