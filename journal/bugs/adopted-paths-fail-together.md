# All four paths failed together after a swap

Found by an independent model that tested the network. b crashed 1 s after a swap of a. A host with Linux's timers waited
7,809 ms.

## Cause

The addresses returned only when the array became redundant. That reset two paths for 10 s, and left the other two at b.

## Fix

They return once the owner has been in the mirror session for 3 s. It forwards I/O from then on, even while it is drained.
The same host then waited 19 ms.

A host with Linux's timers still needs up to 10 s after the return to reach the owner, as it does after a boot without portal
takeover.

## Test

`KeepsAnAddressUntilThePartnerCanServeIt` in `takeover_policy_test.cpp`.
`test_addresses_return_after_every_process_of_the_holder_is_killed` relied on a drain to keep the addresses at the holder,
and now also cuts the mirror link.
