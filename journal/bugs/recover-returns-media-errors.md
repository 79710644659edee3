# A recovery returned media errors

Found by an independent model that tested the operator's tools. Both battery-backed caches were lost during a destage. After
`dyad volume recover`, blocks that had been destaged earlier gave media errors.

## Cause

Destage writes data before its entries, and relies on the log to repeat an interrupted batch. The recovery drops that log.

## Fix

Before a batch of records that no journal has, `WriteLists` stores their page indices and CRC32Cs in node sectors that the map never
reaches. After a recovery, each page that has its listed contents gets its entry. Until then destage waits, and a mismatch is retried.
A page that several records cover gets an intent entry instead.

| Rejected by reasoning | Why |
|---|---|
| Marking the volume `unverified` in the recovery | It would make every corrupt block valid |
| An intent entry for each page | One more table write for each random block, and batches could no longer overlap |

## Test

`InterruptedHomeWriteTest`.

## Cost

With batteries, one FUA write of up to 3 KiB for each 254 records, and one more round trip before each batch. Journaled records cost nothing.
A page that a power loss tore matches neither checksum, and stays lost. That is the right answer: its last acknowledged write was only in the lost
caches, its previous contents are partly overwritten, and no stored checksum tells the mixture from corruption.

`dyad lab benchmark --scale 0.5 --cycles 1 --events crash,drain --seed 1` ran alternately on a 32-core VM, and shows no cost. The later build also
has the [change of write-through](unverified-sectors.md). Peak throughput is not measured.

| | Before | After |
|---|---|---|
| Longest wait in the crash, ms | 60, 14, 12 | 14, 14, 13 |
| Longest wait in the drain, ms | 12, 32, 6 | 8, 7, 14 |
| CPU time, s | 994, 848, 845 | 842, 840, 841 |
