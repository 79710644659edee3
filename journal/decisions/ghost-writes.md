# Ghost writes

2027-01-08

**Problem.** A write that is delayed on an abandoned path must not land after its retry. Linux
retries without waiting, and hosts that use several paths at once must keep their speed.

| Option | Verdict |
|---|---|
| End a host's old association when it writes through another | Breaks round-robin hosts |
| A hashed filter of recent writes | A 4 MiB write collides almost always, and could be challenged forever |
| Mirror the write history, with clocks translated between controllers | Depends on clock drift |
| An exact history per host and shard, kept only while it uses several associations | Chosen |

The owner stamps each challenge with its own clock and boot ID, and the front end returns that stamp
after the round trip. So forwarded writes need no common clock. A new owner has no history, which
costs each association one round trip after a takeover or handover.

The round trip is an asynchronous event, or [a retry](../bugs/ghost-write-with-long-keep-alive.md) for a client that uses none.
