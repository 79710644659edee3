# The management API inside the controller

**Problem.** The API server shares a process with the data path, so a misbehaving client must not be
able to end that process. And a command has to work while either controller is dead, paused or
isolated, which is when an operator needs it most.

## Server

The plan was cpp-httplib's `SSLServer` with `set_payload_max_length` and its timeouts. Reading the
source of Debian's version, 0.11.4, showed that this bounds little:

- A header line is buffered whole before its length is checked, and the header count has no limit.
  Both happen before any handler can check a token.
- The payload limit is not applied to chunked or compressed bodies.
- Timeouts are per read, not per request, and the queue of accepted connections is unbounded.
- `stop()` does nothing if it runs before the listening thread has started.

| Option | Result |
|---|---|
| `SSLServer` as it is | Rejected for the reasons above. Not built. |
| Boost.Beast | Has these limits, but adds Boost for one small server. Not built. |
| Accept and limit connections ourselves, and give cpp-httplib a `Stream` | Chosen. The library still parses HTTP. The stream has a byte budget and one deadline, and an eventfd interrupts it. |

Long waits (drain, move, upgrade) are polled by the client, not held in the server. A held request
would occupy one of eight threads and end with its controller, which an upgrade restarts.

## Client

A paused controller's kernel still completes the TCP handshake, so a connect timeout does not detect
it. A timeout short enough to hide it would also fail a healthy controller on a busy machine. So a
query goes to the other controller too after 50 ms, and the first current answer wins. cpp-httplib's
client cannot do that: `stop()` needs a mutex that the connecting thread holds through the TLS
handshake. libcurl's multi interface does it on one thread.

A change goes to one controller only, after such a query has chosen it. If that controller is paused
between the two, the change costs its 6 s timeout. At first, a controller with an outdated answer could
be chosen too. With the enclosure down, `volume create` then took 30 s to report an unknown outcome.
Now no change is sent, and the command fails after 3 s with "nothing was changed".

## Applying a change once

The request's ID is stored in the same compare-and-swap as its effect. Two details were not in the
plan:

- A recognized retry cannot simply reply. The partner may not have applied the first attempt yet, and
  `host unmap` must not return before it has. So the retry goes through `update_config` with no edit.
- A controller that wakes from a pause could apply a request that its client has long since completed
  elsewhere, after the ID has left the list of 256. So a mutation refuses to run past its request's
  deadline.
