# A survivor adopted nothing after a site outage

Found by an independent model that tested the network. With a down, the enclosure and b restarted. Nobody served a's portals,
while the status said `ready for takeover`.

## Cause

Adoption needed `READY` in the partner's last report, which only the memory of the controller and of the enclosure held.

## Fix

Each controller stores its readiness in the configuration, as `SlotConfig.can_withhold_portals`. It counts when the partner
is offline and its mailbox has no state. Older firmware preserves the field. The cost is one transaction for each change of
readiness.

Rejected: taking an unknown state for ready. If the partner's enclosure link used a portal address, an adoption would keep it
from ever reporting that.

## Test

`test_survivor_adopts_the_addresses_after_a_site_outage` in `tests/system/test_portal_takeover.py`.
