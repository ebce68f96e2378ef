# `fleet --wait` kept running after `study close`

- **Status:** fixed
- **Found by:** the author of the model card's test. A model that tested the results reproduced it.
- **Symptom:** the fleet still ran 16 minutes after the closure. The version limit and the rollbacks of the first report are not needed.
- **Cause:** a closure was not among the causes for which a fleet leaves a study. It also checked a study only after one of its own rounds had ended.
- **Fix:** a closure ends the fleet with status 0, after any open round, and also before its first round.
- **Test:** `TestFleetLeavesAStudyThatClosesBeforeItsFirstRound`, `TestCardHasTheResultsOfItsParametersAndAValidReceipt`.
- **Cost:** a waiting fleet reads the study once a second from its start.
