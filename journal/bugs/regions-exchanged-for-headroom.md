# Partitions exchanged regions that none of them needed

While the `aged` profile filled its pool at `--scale 0.1`, the controllers committed 219 region transactions in 5 s. Each returned region had first been emptied, often by copying.

A partition asks for 2 GiB of headroom whenever the pool has a free region. The pool stored all that it could not grant as a shortage, so the others returned regions. Each return
made the pool non-empty, and so started the next round of requests.

A request now says how much of it is only ahead of need. That part gets free regions while no partition lacks any, and is never a shortage. The same phase then had 42 transactions.
Both figures are single runs on a busy 32-core VM. A full pool still exchanges regions (KI-77), since a partition returns them down to the level at which it asks again.
