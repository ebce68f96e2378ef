# Model store layout

## Problem

Each round stages a model on every replica before `Publish`, so its fsyncs are part of publication lag. Cleanup and
repair must not cost more as the store grows, and must not race with staging.

## Options

Only the chosen layout was built. The others' fsync counts come from their design, not from a measurement.

| Layout | Fsyncs per model | Cleanup |
| --- | --- | --- |
| Staging directory, moved to a by-hash tree on commit | 3: the move needs the target directory fsynced | Lists the staging directory |
| One by-hash tree, with mark and sweep | 2 | Scans all files, and must know which unreferenced ones an open round may still publish |
| **By study and round, hash in the name, never moved** | 2, counted by `TestStageUsesTwoFsyncs` | Lists the directory of the rounds that just ended, which holds 256 rounds |

With a saved cursor per study, a maintenance pass after a restart makes as many file operations at 515 rounds as at 3
(`TestMaintenanceCostIsIndependentOfAge`). The price is that two versions with equal bytes are stored twice.

An initial model has no round whose end would make it obsolete. Deleting it on a timer could race with a delayed
`CreateStudy`. It is deleted when the name is taken with another model, or after a restart once the new incarnation is
applied, because the ledger then refuses the old incarnation as a holder.

## What failed

The first version passed the caller's slice to `vfs.File.Write`, which may modify it. Pebble's in-memory file system
does so under `-race`, and corrupted the model that the caller still held. Writes now go through a copy.
