# A failed sync of a map node lost an acknowledged write

Found by an independent model that checked a record of requests. Both drives of a leaf accepted its update and failed their syncs. Destage
retried and checkpointed, and after a power loss the block read as zeros.

**Cause.** The retry read the node again, and got the update from the drives' caches. It then had no state to change, and stored nothing.

**Fix.** `update_map` stores every node that it visits, unless that image has been stored since it was read. This also covers a retry by another
owner, a discard, a write-through, and the parents of a node.

| Rejected by reasoning | Why |
|---|---|
| A flag after a failed write | The retry can be another owner's |
| Rewriting only for inherited or retried records | A failed write-through has no record, and a later write relies on the parents that it left |
| A flush of the node's drives | After a failed `fdatasync`, a later one need not write the data |

**Test.** `UnsyncedMapNode.IsWrittenAgainBeforeTheCheckpoint` failed before the fix. The finder's script passes.

**Cost.** Two FUA writes for the first overwrite below each node after it is read, as for a block's first write. See the
[measurement](table-sector-loses-64-blocks.md#cost).
