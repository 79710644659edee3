# Where host reservations live

2027-01-08

A persistent reservation must hold on both controllers and survive every fault that data survives. It must also be
ordered against writes: after a preempt, no write of the victim may land.

## Options

**A record in the volume's log** was the original plan. It is ordered for free. It was rejected on paper, not built:

- A checkpoint must move the record somewhere, and a volume that firmware 1.0.0 created has no spare sector. Activation
  would have to allocate an extent for every volume, and could fail on full drives.
- Every takeover and handover would read that extent before its first write, which lengthens the pause for all volumes.
- A rollback could not tell atomically whether reservations are in use. Notifications on the other controller, and the
  management API, would each need new mirror messages.

**A field of the configuration** has none of these costs. Safety rule 10 already makes it durable, atomic and known to
both controllers, and front ends derive notifications by comparing catalogs. The price is a configuration transaction for
each change, and an explicit barrier for the ordering:

1. The command waits at the front of the owner's write queue until every started write has committed.
2. One round trip on the current drive connection ends any write-through of a lost connection.
3. The compare-and-swap applies only while the volume still has the owner's epoch.
4. No write starts until the outcome is known. A lost reply is retried, since the change sets a value.

A crash before step 3 leaves the old state. A crash after it leaves no uncommitted write, so a takeover has none to
revive. Draining after the transaction instead of before it would be wrong: a report could show the victim gone while
its write was still in flight.

Hosts can now advance the generation. So that they cannot make the partner lose every race for it, all waiting changes
share one transaction, and the next waits until the partner has applied it.

## Evidence

`ClusterWorkload` fences members at random while they write and increment a counter by compare-and-write, through both
controllers. A tenth of the simulator's seeds run it beside all other faults.

| Mutation | The five directed cluster tests |
|---|---|
| Store a change without waiting for started writes | 1 fails: a fenced host's block changed |
| Start writes while a change is being stored | 3 fail, in the same way |
| Compare without waiting for uncommitted records | 5 fail: two hosts stored the same counter value |

## What went wrong

- The workload's progress check waited for a miscompare. With two members, one of them nearly always fenced, seed 303
  made 1,042 increments without one. The workload now sends an outdated value in a tenth of its attempts. The check is
  unchanged.
- The rate limiter's fairness test found a livelock in the table that lets a retry keep its turn. Two requests with the
  same index that were sent back together erased each other's entry in alternate rounds. The older entry now stays.
