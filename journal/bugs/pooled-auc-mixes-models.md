# A pooled AUC mixed the scores of different models

- **Status:** fixed
- **Found by:** a model that tested the results, on a local cluster.
- **Symptom:** `study evaluate --only auc --rounds 3` during training published versions 2, 4 and 6, with training between them, and reported one AUC "with the 2 before it". With a full cohort the rounds ended early, and the queries were consecutive.
- **Cause:** the command copied the head's counts into the next query, but a training round had already opened.
- **Fix:** each copied round has the hash of the parameters that it scored, and a report drops those of other parameters. That also covers a rollback and a resumption. `--rounds` is refused while the study trains, because it would spend contributions that pool nothing.
- **Test:** `TestRanksPoolOnlyWithRoundsOfTheSameParameters`, `TestPooledRoundsAreRefusedWhileTheStudyTrains`.
- **Cost:** 84 bytes of the definition for each earlier round and group.
