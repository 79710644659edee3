# Configuration files

`dyad apply` must be all or nothing, at most once when retried, and harmless to a controller at 1,024 volumes and 256 hosts.

| Question | Chosen | Rejected |
|---|---|---|
| Who plans | The controller, behind one route, with the edits of the single commands | A client that sends one command for each change: a refusal in the middle leaves half a file applied |
| On which thread | A server thread. The transaction stores the result if the configuration is unchanged, and repeats a plan of under 10 ms itself | Inside the transaction: a large plan would stall the control thread for longer than the failure timeout of 125 ms |
| What the route takes | JSON with the source's line numbers | TOML: toml++ builds and destroys nested tables recursively, and a parser's crash must not reach a controller |
| A host with a secret | `requires_chap`, and a random secret for a new host | Omitting it: the copy of an array would let that host's IQN log in without authentication |
| LUNs in an export | All of them | Only those that differ from the default: that follows the NSID, which a blank array assigns differently |

The rejected options were not built. A large plan can be starved by a steady stream of other changes. It then times out, and changes nothing.

## Measurements

One run each, with 1,024 volumes and 256 iSCSI hosts, on a 32-core VM with a load average of 60 to 95. The times are those of the whole command, and only indicative.

| Each host maps | Apply to a new array | Export | Apply the export | Prune all |
|---|---|---|---|---|
| 64 volumes | 0.24 s | 0.15 s | 0.27 s | 0.15 s |
| All, with `all_volumes` | 0.29 s | 0.81 s | 1.7 s | 0.78 s for the volumes |
| All, by name | 1.5 s | 1.3 s | 3.0 s | 0.95 s |

- Pruning 1,024 volumes from 256 hosts with `all_volumes` first timed out, after 37 s of retries: each deletion rewrote each host's LUN history. The plan now releases them together.
- The last two rows caused 1 and 2 takeovers. `validate_luns` built a `std::map` for each host in each transaction. Without that, the control thread's CPU time around one
  `volume limit` fell from 63 to 28 ms and from 86 to 52 ms, and one more run of each had no takeover.
- Still open: when nearly all 262,144 LUNs differ from their defaults, each is a message in the configuration. One `volume limit` took 328 ms of that thread, before the change above, and 169 ms after it. Before it, the `apply` that led there caused six takeovers.
- Below format level 4, the enclosure refused a transaction that reused the extents that it freed. So such volumes are deleted last.
