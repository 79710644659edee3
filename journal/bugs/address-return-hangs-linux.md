# A return of the addresses hung a Linux host

Found by an independent model that tested Linux hosts. After a loss of carrier of 1.05 s, Linux 6.1 kept two paths `live` on
dead sockets for 244 s. That was one episode, in an emulated guest.

## Cause

From reading: the adoption reset the paths, the host reconnected 1 s later, and the return reset the associations while they
connected their queues.

## Fix

A return waits for 3 s of health, and until no adopted address has accepted a connection for 3 s. The wait is limited to 12
s, so that a host that keeps reconnecting cannot prevent the return.

Neither the hang nor its absence has been shown with a Linux guest since, so it remains a known issue.

## Test

`DelaysTheReturnForALimitedTimeWhileHostsConnect` in `takeover_policy_test.cpp`.
