# Two link flaps reset every path

Found by an independent model that tested the network. Each controller lost its carrier for 0.4 s, 2 s apart. A host with
Linux's timers waited 7,605 ms.

## Cause

Each flap moved the addresses at once, which reset two paths for the host's reconnect delay of 10 s.

## Fix

An adoption waits until the carrier has been lost for 1 s. For longer flaps, it also waits, for up to 12 s after an earlier
move, while an NVMe host has paths only to the partner. The same host then waited 672 ms, with no reset.

The cost is 1 s more for a stock host after a lasting loss of carrier: 1,086 to 1,166 ms in five runs, against 69 to 142 ms.

## Test

`IgnoresAShortLossOfTheCarrier` and `KeepsTheLastPathsOfAHostThatReconnectsAfterAnEarlierMove` in `takeover_policy_test.cpp`.
