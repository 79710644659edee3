# The independent audit

2027-01-08

**Problem.** The array and `dyad-host` could share a misreading of NVMe or of a promise.
`tests/audit` has its own client and checker, in standard-library Python, written from the
documented behaviour of Linux and of the command line.

| Promise | Check |
|---|---|
| Acknowledged writes survive; reads are fresh on every path | Each sector is a linearizable register |
| Deallocated ranges and reused extents read zeros | The same, with zeros as the initial value |
| A delayed write never overwrites later data | An aborted command may take effect only until its retry completes |
| No host error | Linux's retry rules end in success |
| Pauses of at most 2 s, or 1 s if planned | Each wait of the hosts with the shipped settings |
| An isolated controller refuses I/O | No command sent to it during the isolation succeeds |
| One owner | ANA logs against completions, and the enclosure's write audit |
| Mapping isolation | Unmapped commands fail and have no effect |
| Rollback at any step | All of the above, and the original image IDs |

## Decisions

- Each attempt of a write carries its own data. With identical data, a write that is legally applied
  twice looks like a stale read.
- A probe host sends on every path whatever its ANA state. Hosts with short timeouts leave a deposed
  controller too early to see a stale read from it.
- The link proxy delivers a delayed write together with its FIN, which alone could make the array
  drop it. So the client can also delay its own output and lose the reset.
- Zeros are not unique values, so a read of zeros with several possible sources is checked less
  strictly. The checker agrees with an exhaustive search on 1,000 random histories of five commands.

## First runs: inconclusive on pauses

Four partial runs shared 2 cores with compilers, at load averages of 8 to 26. Of 32 scenarios, 22
passed at least once, 4 only failed, and 6 never finished. The failed records that were examined had
long or unfinished waits and no data violation. The failures of the drain and upgrade scenarios were
not examined.

In one run the client's threads ran for 6.9 s and waited 302 s for a CPU. `nice` was a wrong guess:
the scheduler groups processes by session. Raising the client's group then left the array starved,
with a takeover that had no fault. No limit, seed or request rate was changed. The record now lists
the client's own stalls, for diagnosis only.

With the shipped host settings, a host that stalls for about a second loses all four paths to the
keep-alive timer, and then waits for `reconnect_delay` as well: one 1.3 s stall gave a 2.4 s wait.

## Complete runs

On a 32-core VM, 31 of 32 scenarios passed. The other found a defect: a rollback was refused while
the partner was booting, because the heartbeats sent during the cache check carried an empty report.
c208b3e fixed it. On that code all 32 passed in one run on 2 cores, with seed 1 and one pass per
scenario. At e9400e2 all 32 passed on 4 CPUs of a VM, with seed 2 and at least 6 s per scenario.
The resync scenarios see `resyncing` before their kill, but do
not prove that the kill preceded the cutover.
