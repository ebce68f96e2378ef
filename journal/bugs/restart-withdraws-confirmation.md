# A ledger restart during a witness outage withdraws confirmations

- **Status:** fixed, except after a power loss or a failed write
- **Found by:** A tester, a model, on real processes.
- **Symptom:** A revocation was confirmed at all three replicas. The witness was killed, and after a rolling restart 10 s later no replica showed the confirmation.
- **Cause:** The collector skipped a save within 1 s of the last, and only a later report repeated it. The acceptance test waited for the file, and so hid that.
- **Fix:** The collector writes the file before a receipt can show the checkpoint. The interval is gone. It waits [at most 500 ms](blocked-file-holds-reads-and-confirmations.md) for that.
- **Test:** `TestCollectorKeepsTheLargestCheckpointWithAMajorityOfCurrentKeys` opens the file after each report, and fails if a save is skipped. The acceptance test no longer waits for the file.
- **Cost:** One write and rename for each new confirmation. In three alternating runs with 40,000 records, on a shared machine, the median lag of a confirmation was 61–73 ms with it and 62–75 ms without it, and a revocation took 2.0–3.4 ms and 2.3–3.4 ms. There is still no fsync, so a power loss can withdraw the latest confirmations until the witness reports again.
- **Failed writes:** A tester, a model, found that these were silent. The collector now logs the first of a series, and still shows the confirmation. Withholding it would leave revocations unconfirmed while the ledger's disks are full.
- **Rejected on paper:** A timer and a save at shutdown, which leave the last second to a SIGKILL.
- **Expected failure:** `TestKnownBugPowerLossWithdrawsASavedConfirmation` and `TestKnownBugRestartAfterAFailedSaveWithdrawsAConfirmation`.
