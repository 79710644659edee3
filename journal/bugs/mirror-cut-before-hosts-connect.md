# A mirror cut without hosts kept the partner's addresses

Found while [mirror-cut-prevents-takeover-for-hosts.md](mirror-cut-prevents-takeover-for-hosts.md) was fixed.

**Symptom.** The mirror link was cut while no host was connected. Later, hosts could not reach the owner, and the partner never took over.

**Cause.** Without a mirror session, addresses returned only if a host was connected at the holder's own ones.

**Fix.** They also return if no host has reached the holder for 3 s, since nobody then loses a path. Silent sessions do not count.
[A later fix](mirror-cut-strands-single-path-host.md) merged both rules into one.

**Cost.** A host that later connects only to the partner has no I/O until a takeover, as without portal takeover.

**Test.** `ReturnsAnAddressWithoutAMirrorSessionIfNoHostReachesTheHolder`. Two system tests kept the addresses at the holder with a cut alone,
and now also connect a host there. The fixture of the policy's tests has one path at an adopted address.
