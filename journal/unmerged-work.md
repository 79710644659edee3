# Unmerged work for 1.3.0

These commits are in the history, but their changes are not in the tree: they have not been built together, and the whole suite
has not run on any of them. Apply a283ceb and ba501c2 first, and then each range, with `git cherry-pick`. A merge does nothing.

| Work | Commits |
|---|---|
| Level 3 as the default, and the rest of its correctness work | `ba501c2..fa72881` |
| Shared syncs for FUA writes | `e292870..0e14713` |
| Write slices, and the order of retried writes | `ba501c2..8420e81` |
| FailureDetector | `ba501c2..e172f16` |
| Network namespaces in the lab. Portal takeover is not written | `ba501c2..7e11208` |
| Front ends for stock initiators | `ba501c2..170e0da` |
| Drive inventory and operator commands | `668f66d..82201ab` |
| An access probe for the campaign, and the check behind seed 10614. Not compiled | `ba501c2..25120ab` |

## Findings

- The regression on disks at level 2 comes from one `RWF_DSYNC` for each write. With a shared `fdatasync`, the crash and the swap
  went from 275 and 328 ms to 62 and 84 ms on a 32-core VM.
- `RetrySeniority` hashes a write's data, so a retry with other data loses its turn. That is the suspected cause of the audit's
  30 s starvation without a battery.
- In seed 10614, a read of a block that the seed had destroyed ends with a path error during a handover. The initiator returns
  that status only after other errors have used its retries, and the simulator accepts only a media error there.
- At level 3 in memory with write slices, one run of `restore` made small requests wait 1,132 ms in a crash, and large ones 5,352 ms
  in a swap. There is no run without the slices. A full journal pool is suspected. Seeds 5676 and 15750 fail with the slices.
- The FailureDetector fails seeds 89 and 168 and four simulator scenarios. The lab's namespaces have never run.
