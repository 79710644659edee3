# Design review

A model that had written none of the code reviewed commit 23a11c8. No person took part.

## Scope

It read every C++ file in `src/` (38 modules, 58,500 lines) and followed one write and one takeover against
[the architecture](../../docs/architecture.md). It did not read the console's JavaScript or the packaging. Of `tests/`, it read the
lab harness and one test file, and searched the rest for repeated helpers.

| Check | Result |
|---|---|
| Include cycles between modules | None |
| File length | 703 files: median 62 lines, maximum 419 |
| Function length, by a regular expression | Median 9 lines; 12 of about 2,960 exceed 40 |
| Duplicates of 6 or more lines | 120 pairs. One is literal, a block of includes; the others match only in shape |
| Search for non-standard vocabulary, diary comments and TODOs | Nothing to change |

The write and the takeover each read in order. Reading found no way to lose an acknowledged write, which is weaker evidence than
the simulator's. The repeated logic below was found by reading, not by the scan.

## Bugs

**A slow cache sync cancelled a shutdown.** The controller stopped reporting progress during its final `fsync`, so after 900 ms the
supervisor killed it and booted it again. No test saw this, because a lab declares its caches battery-backed and never syncs them.
The [fix](shutdown-and-recovery.md) has a system test that fails on the earlier firmware.

**An address could contain a NUL byte.** `inet_pton` ignores what follows it, so an administrator could store arbitrary text in an
iSCSI portal, and with it in the SendTargets reply. `parse_endpoint` rejects it.

## Changed

| Finding | Change |
|---|---|
| `api/array_routes.cpp` also served volumes and hosts | Three files |
| Three CLI commands had the same JSON-to-table loop | `format_member_table` |
| Two classes named `ReservationStore`, for epochs and for hosts | The second is `HostReservationStore` |
| `config/host_authentication` held host edits | Merged into `host_edits` |
| `LmdbStore` raised its thread's priority for each commit | Once, at construction |
| `DestageScheduler::poll` left its loop through a member flag | It returns |
| Copies of `open_signal_descriptor` and `divide_round_up` | Removed |
| Unused `set_options` and `get_sector_mask` | Removed |
| Five test files each parsed the CLI's JSON | `Lab.run_json` |
| The I/O benchmark was in `tests/` | In `benchmarks/` |
| The architecture had no layers, and its write omitted the socket, iSCSI and the drive | Added |

## Left

| Finding | Reason |
|---|---|
| `DriveClient` has its own list of free IDs, which `IndexTable` provides | It is on the hot path, and the change was not measured |
| Placement of `base/crc32`, `base/recent_log.h` and `wire/lsn_limit.h`; NVMe authentication codes outside their enums; unused `max_nqn_bytes` | Cosmetic, and each recompiles 22 to 60 files |
| Production CLI commands call `lab::wait_until` and `lab::get_firmware_path` | The CLI contains the lab, so this adds no dependency |
| Two SHA-256 wrappers; three signal-mask blocks in the supervisor and the link proxy | A few lines each |
| Prometheus text is formatted without a library | Debian's prometheus-cpp has no static library |
| Five Python measurement scripts are in `tests/` | They import the untyped test harness, and `benchmarks/` passes strict mypy |
| `benchmarks/targets.py` repeats `Lab`, `wait_until` and `read_cpu_seconds` | The same reason |

## Suspected at that commit, not reproduced

- An NVMe I/O queue renews its association's deadline, holds a queue ID and counts against the host's queue limit before it has
  authenticated. That takes the host's NQN and a valid CNTLID. The first two were reproduced and fixed in 1.2.0.
- The SCSI layer resubmits a plain write after `busy`, so the write can take effect twice, as after a host's retry.
- Turning `cache_battery_backed` on after a crash quarantines a valid cache file.
- A repeated `dyad node install` overwrites an edited `controller.toml`.
- The API accepts a CHAP secret of 12 characters, but the CLI's secret files need 16. Both accept 12 from 1.2.0.
