# An audit log that a flood cannot flush

The log was a list of 256 entries in the configuration, so 256 routine changes evicted the record of a deletion. A longer list
would have been part of every takeover's transaction. At format level 4 it is a table of keyed records, which controllers read on demand.

## Retention

One client made 101,000 limit changes in 413 s, on a lab in memory and a busy 32-core VM. So 100,000 entries alone last 7 minutes.

| Option | Outcome |
|---|---|
| Refuse changes while the oldest entry is young | Rejected on paper. A flood would then block the revocation of the flooding token |
| A second ring with copies of the critical entries | Rejected on paper. Its keys would be its own counter, so a page by sequence would need a binary search in the enclosure |
| One table, and a mirrored index of the critical sequences | Chosen. An eviction needs no read, and a page is one range. The index takes at most 750 KB |

After that flood and a swap of each controller, `dyad audit` listed 100,001 entries in 2.7 s, and the first was the deletion.
The flag marks *routine* entries, so that those of release 1.3.0, of offline commands and of new routes are critical by default.
An administrator can still make 50,000 critical changes. Only forwarding answers that.

A rollback reads the newest 256 entries inside the update that lowers the level. Keeping them in the configuration all the time
would have been simpler, but would have kept up to 100 KB in the value that the table was meant to relieve.

## Forwarding

RFC 5425 has no acknowledgements, and a successful write only shows that the local kernel has the bytes.

| Option | Outcome |
|---|---|
| One long connection, and resend a fixed window after an error | Rejected on paper. No window is certainly large enough |
| Advance when TCP has acknowledged the bytes | Rejected on paper. A server that is stopped with unread input loses them |
| A connection for each batch, which counts after the server's orderly close | Chosen. A close with unread input sends a reset |

The cost is a handshake for each batch, at most two a second. The 100,001 entries arrived in 53 s, each once.
The position is in the configuration, so the partner continues from it. Controller b waits for a stall of 5 s instead of taking a
lease, because a duplicate is harmless.
