# Four outages between the features of format level 4

A model of every volume, snapshot and stream was compared with real arrays over iSCSI, while random commands ran beside kills, power losses, pauses, cuts,
drive faults, a deleted `reservations.mdb`, a full pool, and conversions from and to release 1.3.0. It found no wrong data. That run and directed ones found these.

| Trigger | Cause | Why the simulator's seeds missed it |
|---|---|---|
| An undelete or an import after a grant of regions. The enclosure then refused every start | Its record of deleted IDs came from `volumes` alone, without `store.deleted_volumes` | It needs a grant between the two commands, and then a start |
| 27 restores of 256 volumes. They then served no I/O | The catalog assumed that a restore begins with a barrier. The control plane stopped the volumes first | No seed fills the catalog |
| The deletion of a snapshot of 1,020 clones. Each controller in turn hung for over 900 ms | The search for unreadable entries was cubic in the versions of a block | Seeds have a few versions of a block |
| Overwrites of those clones. Writes stopped with 772 MiB of 1.7 GiB in use | Any continuation page of a block with a long leaf counted as live, so dead segments of the map were never empty | The same |

The first guess for the last one was the map's reserve, which counted a leaf of 20 pages as one. That was wrong too, but correcting it alone changed nothing.
With exact liveness, the longest write of the same run took 30 ms, on a busy 32-core VM.
