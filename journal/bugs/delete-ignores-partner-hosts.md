# A deletion ignored the partner's hosts

## Symptom

Found by an independent model that tested the operator's tools. With the mirror link down, `volume delete` without `--force` destroyed a volume
that a host was writing through the other controller.

## Cause

The mailbox has only the count of the host paths, and the guards took the empty list for no hosts.

## Fix

Deletion, unmap, host removal, `set-iqn` and `set-iscsi-portals` share one guard, in `host_guard.cpp`. It refuses while the partner has paths that no
session lists, and while a silent partner that had paths has not been taken over. Such a change needs `--force` until then, even for an idle host.

## Test

`RefusesEachRevocationWhileThePartnersPathsAreUnknown` in host_guard_test.cpp.

## Rejected options and limits

Host IDs in the mailbox would be more exact, but the refusal would still be needed beside older firmware.
