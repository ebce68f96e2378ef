# After a machine's suspension, the earlier ledger time counted as confirmed

- **Status:** fixed
- **Found by:** a tester, a model, as a suspicion. It was reproduced in the replicas' simulation, and not on a suspended machine.
- **Symptom:** After a suspension of an hour, the leader reported a confirmed time that was an hour behind. A `Publish` with that time could include an expired mandate.
- **Cause:** A confirmation is extended by monotonic time, which does not advance during a suspension. `SIGSTOP` does not stop it, so pauses never showed this.
- **Fix:** If the wall clock gains more than 250 ms on monotonic time between two inputs, the replica ends its confirmation and discards all samples, also those of round trips in progress.
- **What failed:** That alone broke `TestOneWrongClockIsOutvoted`: a step of the leader's clock looks the same, and the next entry got no time. So the leader's batches wait for the new confirmation.
- **Test:** `TestNoEarlierTimeIsConfirmedAfterASuspension` failed without the fix.
- **Cost:** A forward step of a leader's clock delays writes until the next probes return, and by at most 750 ms.
- **Limit:** A replica notices only once its wall clock has been corrected. If all clocks stay behind, ledger time follows them, as the guarantees state.
