# A takeover without the mirror link reset no connection

Found by an independent model that tested the network. The mirror link was down, and the owner hung. A host's dead connection
was still open after 15 s.

## Cause

The list of connections travelled only on the mirror session.

## Fix

Without a session, each controller puts successive parts of its list in its heartbeat mailbox. The whole list does not fit: a
mailbox has 4 KiB. The receiver accumulates the parts, and drops what none has had for a minute. Probing a closed connection
is harmless, so the parts need no sequence number, and older firmware ignores them. The connection was then reset after 94
ms.

## Test

`partner_connections_test.cpp`, and the tester's script.
