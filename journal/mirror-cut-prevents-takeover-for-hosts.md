# A cut mirror link prevents a takeover for the hosts

Found by an independent model that tested the network. It is open, and no fix was tried.

**Symptom.** With portal takeover, the mirror link is down, and later hosts cannot reach the owner although its ARP packets pass.
The partner never takes over.

**Cause.** The winner of the cut adopts the addresses of the loser while that restarts, and `should_adopt` returns them only in a mirror session.
With no address, the partner never has more host paths. `KeepsAnAddressUntilThePartnerCanServeIt` requires that behavior, so a fix must replace that test.

**Test.** The case `mirror-cut-prevents-takeover-for-hosts`, an expected failure.
