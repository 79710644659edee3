# Parallel CI

## Problem

`.ci/run` took 43 minutes on 32 cores, and two of four runs failed. Every step ran in series, the simulator's scenarios were one
CTest entry, and the seeds used two processes. Every lab pinned itself from CPU 0, so two labs could not run together.
The target is 12 minutes, with no test dropped, no limit weakened and no retry.

## Where the time goes

Both runs had 16 CPUs of a 32-core VM on which other builds ran too, at a load average of 20 to 80. So the wall times are upper
bounds. Run 1 had a finished build. Run 2 had no build directory and no compiler cache, but the previous release's programs.

| Step | Run 1 | Run 2 | Work |
|---|---|---|---|
| Release build with tests | | 165 s | |
| Previous release | | | 445 CPU-seconds, measured alone |
| Guest images | | 55 s | 60 CPU-seconds, and the download |
| Sanitizer build and tests | 271 s | 443 s | They run under `nice` |
| CTest | 126 s | 149 s | About 510 CPU-seconds. The seeds end last |
| Lint | 349 s | 296 s | Nearly all of it is clang-tidy |
| Functional tests, 8 workers | 476 s | 309 s | 2,257 and 2,371 s in sum. The longest took 442 and 228 s |
| Timing tests, 4 workers | 212 s | 189 s | 700 and 725 s in sum. The longest took 43 s |
| Tests on all CPUs | 36 s | 36 s | |
| Total | 726 s | 700 s | 5,200 and 6,200 CPU-seconds, without the labs' daemons |

On 32 idle cores, the run's 6,600 CPU-seconds, most of them in the first phase, need at least 210 s, the timing tests 725 / 8 = 91 s, and the last phase
36 s. That is a limit of about 5.6 minutes, plus the installation of packages. The first phase's tail is the release build followed
by the longest guest test.

On all 32 CPUs, with the packages installed and no compiler cache or previous release, commit ee06e1f8 took 492 s: 339, 117 and 37 s for the
three phases. A few builds ran beside it under `nice`. The functional tests ended the first phase, 10 s after lint.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who orders the steps | `scripts/run-checks`, which also adds up the JUnit reports | `make -j`: a failed lint would keep the timing tests from running, and nothing would count the tests |
| GoogleTest | One CTest test for each case, about 2,500. The scenarios took 100 s as one entry, and the longest case takes 37 s | Fixed shard counts, which need tuning as tests are added. Separate processes cost about 40 s more of system time |
| Seeds | One process with a worker for each CPU | Ranges as separate tests: coverage and the overload limit are judged over all seeds |
| False takeovers | Functional labs have `failure_timeout = "2s"` and their worker's own CPUs. 107 tests keep 125 ms and run alone | The 30 s of the limits tests: other timeouts derive from it |
| Drives of timing tests | `/dev/shm`. The caches stay on the disk | The whole lab in memory: the audit would lose the live caches and the battery's save |
| Order | `--dist=loadgroup`, longest first | `--dist=load` gives neighbors to one worker in xdist 3.1, which has no work stealing |
| Functional workers | At most 10 | 16: 8 workers already brought the disk to peaks of 480 MB/s, and the longest test bounds the phase |
| The guest test with two databases and fio | Three tests, each with one workload and all the faults: 65 to 100 s on a quieter machine, 113 to 228 s in run 2 | One test: 442 s |

The split has a cost: no guest uses NVMe and iSCSI at once any more. The audit's mixed cases still do.
Labs of 2 to 4 CPUs have one shard unless a test asks for more, where a 32-core machine gave them six. So the demo also runs
once on all CPUs.

## Shared state between tests

- Two workers could remove and rebuild the guest cache at once. It now has a lock, and is filled beside the build.
- The package tests released ports of 127.0.7.1 before their nodes bound them. Each process now has its own loopback address.
- A test machine has a private `/var/tmp`, so its lab's port claim was invisible to others. It now has its own network.

## What went wrong

- A marker on a test that a decorator had turned into a lambda removed that test, with only a warning. The warning is now an error.
- Under the sanitizers, 10 cases skipped themselves unnoticed, because only the release tests forbade skips. They cannot run
  there, so that step now leaves them out. They still run in the release build.
- No functional test failed from load in either run. One timing test did, and showed
  [a race in the product](../bugs/slow-transactions-delay-path-states.md).

## What remains

The supervisor's hang timeout of 900 ms and the links' handshake timeout of 1 s are not settings, so a longer stall can still
disturb a functional test.

Of the first three runs on 32 CPUs, two passed. The third failed [the demo's rollback](../bugs/rollback-with-an-overfilled-cache.md), which is open.
A change of timing can also [fail the simulator's seeds](../measurements/overloaded-seeds-at-level-3.md), but then in every run of that commit.
