# Encrypting secrets on the drives, and retiring a machine

## Problem

In release 1.2.0, a search of `reservations.mdb` found the TLS key and every CHAP secret, and the same value crossed the
enclosure link in each transaction. A replaced controller kept the array secret, and could reset the `admin` token.

## Which key

| Option | Outcome |
|---|---|
| A second key file on each controller | Rejected on paper. An array that is upgraded through the API has no way to get one, and a blank spare needs it too |
| A key derived from the array secret alone | Rejected on paper. During a rotation the secret has two values, and an activation may happen then |
| A random data key, which the controllers wrap again when their secret files change | Rejected on paper. A controller that has not yet loaded the staged secret can overwrite its partner's wrapped key |
| A random data key, which `dyad node commit-secret` replaces in one transaction | Chosen. By then every node has proved that it has the new secret. The data key changes too, so a retired machine cannot read later values |

The stored form keeps a placeholder certificate and key. The first design left those fields empty, but release 1.2.0
exits if its API cannot start, so such a spare would never have fetched newer firmware. The cost: if both controllers
are such spares, `dyad status` reported a wrong certificate, until it [recognized the placeholder](../bugs/old-spares-wrong-cause.md).

Losing the array secret used to cost nothing, since a new one could be written. `dyad node reset-credentials` keeps that
true for the volumes' data. The stored form marks which hosts had a secret, so that they end up locked out, not open.

Encryption alone left 7 clear-text copies of a CHAP secret in LMDB's free pages after activation, and 3 after ten more
seconds of load. So the enclosure zeroes the free pages in the commit that raises the level.

## When to rotate

`dyad enroll` rotates after the replacement has joined. Rotating first would make the solo survivor reconnect to the drives
while its data has one copy, and a repeated enrollment would find an outdated secret on the spare.

Only the enclosure closes old connections. Closing the mirror session too would make each rotation a takeover. It is not
needed: a controller without the enclosure has no heartbeat mailbox, so its partner ends the session.
