# A failback made adopted ports optimized

Found by an independent model that tested the network.

**Symptom.** A volume failed back before the addresses of its owner returned.
For 3 s, iSCSI paths that were about to be reset reported active/optimized.

**Cause.** The access states followed the volume's owner, although this controller still served the owner's ports.

**Fix.** While the iSCSI target serves all of its partner's portals, its sessions get a catalog in which forwarded volumes are optimized.
Every port then gives the same answer, and the return of the addresses raises the usual unit attention.

Postponing the failback was rejected: a drain would wait for a partner without a carrier. If only some portals are adopted, nothing changes,
because they share their port group with ports that the owner serves.

**Cost.** One copy of the catalog for each change of it during an adoption.

**Test.** `test_adopted_port_is_not_preferred_for_a_volume_of_its_owner`.
