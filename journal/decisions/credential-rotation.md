# Rotating credentials without a pause

## The array secret

Three processes on three machines share one secret, and a restart of the enclosure pauses every host. Links prove
the secret only in their handshake, so open links need nothing. But any link may reconnect at any moment of a rotation.

| Option | Outcome |
|---|---|
| Distribute the new secret in the configuration | Rejected on paper. Whoever has the old secret can read the configuration, and the enclosure treats it as opaque |
| Three passes: accept the new secret, connect with it, drop the old | Rejected on paper. A probe can show what a node accepts, but not what it connects with, so the last pass has no guard |
| Two passes, and a connector that tries its other secret after a refusal | Chosen. The second pass needs only that every node accepts the new secret, which a handshake shows |

The cost is one refused handshake in a process that reconnects between the passes. The handshake's format is unchanged.
Processes poll their files once a second: a signal would have needed forwarding by the supervisor, which a firmware upgrade
does not replace.

## Tokens

If the array generated a token, a reply lost in a takeover would lose it, and the retry could not return it without the
array storing it. So the client generates it, makes it durable, and sends the hash.

## The audit log

A file on each controller would be lost with that controller, and could disagree with the configuration after a crash.
The log is therefore part of the configuration. That value travels in each takeover's transactions, so the log is capped at
256 entries: about 25 KiB with typical requests, and under 100 KiB at most. Its effect on takeover time has not been measured.

## Stalled API clients

The server had eight threads, so eight clients that each sent one byte held it for the request timeout of 5 s. More threads
only raise that count, and a shorter timeout breaks slow links when nothing else waits. Now a connection is closed early only
if no thread is idle and it has kept its thread waiting for 200 ms.

The test under a memory cap also found that a chunked upload of 128 MiB raised the resident size by 162 MiB, because its buffer grew by
doubling. The buffer is now reserved once.
