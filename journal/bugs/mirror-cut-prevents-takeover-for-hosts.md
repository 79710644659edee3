# A cut mirror link prevents a takeover for the hosts

Found by an independent model that tested the network.

**Symptom.** With portal takeover, the mirror link is down, and later hosts cannot reach the owner although its ARP packets pass.
The partner never takes over.

**Cause.** The winner of the cut adopts the addresses of the loser while that restarts, and `should_adopt` returns them only in a mirror session.
With no address, the partner never has more host paths.

**Fix.** Without a mirror session, the addresses return after the usual delay if the partner's mailbox shows it ready and a host is connected
at one of the holder's own addresses. The cost: a host that uses only the returned addresses then has no I/O, as without portal takeover.

An unconditional return was rejected, because it would end all I/O if every host uses only adopted addresses. So the bug remained while no host
was connected at the holder's own addresses: see [its fix](mirror-cut-before-hosts-connect.md).

**Test.** `test_multipath_host_regains_its_paths_to_a_partner_without_a_mirror_link` fails without the fix.
In the tester's script, the partner now takes over, and the longest wait is 983 ms.
