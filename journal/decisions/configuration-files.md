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
