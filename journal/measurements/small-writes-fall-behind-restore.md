# Waits beside restores that did not reproduce at a smaller scale

Independent models found three more long waits beside restores: of open-loop small writes, in a swap, and in an upgrade from 1.2.0.
[Overdue writes](../bugs/large-write-starves-in-full-cache.md) and the [journal pool's fixes](../bugs/no-battery-starves-large-writes.md) may end them. The reduced
loads below, on a busy 32-core VM, do not show it. At full size on an idle one, [the swap](../../docs/performance.md#beside-bulk-writes) then waited up to 546 ms in three runs
at d5c4ab5, which closes it. The worst drain took 821 ms there, and 943 ms at 459ba90. The other two were not repeated at full size, and stay open.

| Load | Longest wait before the fixes | After most of them |
|---|---|---|
| `small-writes-fall-behind-restore.toml` at half size, in its cold restart | 1,307 ms | 1,183 ms |
| `restore` at scale 0.1, in the swap | 129 ms | 141 ms |
| The same, in the crash before it | 385 ms | 640 ms |
| `restore` at scale 0.05, in an upgrade and its rollback | Not run | 748 ms |
