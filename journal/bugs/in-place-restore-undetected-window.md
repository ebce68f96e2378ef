# A copy from before the seal, restored in place within a minute, voted as intact

- **Status:** fixed
- **Found by:** a model that reviewed the journal's remainders, on real processes.
- **Symptom:** A replica's files were copied between the watermark's write and the seal, and later written over its files. It voted, and an acknowledged revocation was gone.
- **Cause:** An unsealed log had a [tolerance of a minute](delayed-watermark-write-taken-as-copy.md), whatever had happened to its segment.
- **Fix:** The tolerance [needs a segment that has not changed since](power-loss-counts-as-copy.md).
- **Test:** `TestRestoreOfACopyFromAnInterruptedAppendIsSuspected`. It interrupts the watermark's sync, which preceded no seal before the fix, so only the tester's script showed the failure. That script passes now.
- **Cost:** None.
