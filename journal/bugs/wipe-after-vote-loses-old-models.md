# Disks that are replaced as soon as the previous replica votes lose older models

- **Status:** open without a log archive or a backup. With one, `fedfence backup repair` puts the models back.
- **Found by:** an independent tester of the ledger, a model.
- **Symptom:** A study had 37 models of 1 MiB, and a recovering replica received 4 Mbit/s. Each of the three disks was emptied once the previous replica voted again. 26 to 36 models were lost.
- **Cause:** A promotion needs only each study's latest model.
- **Why no order of copies fixes it:** In two runs, the last full copy was deleted 31 and 30 s after the first disk. The first replica could receive 15 MB in that time, and the second 6 MB, of 39 MB.
  Only a later vote gives more time, and the cluster would tolerate no failure meanwhile, so revocations would depend on the size of the history. `status` and `safe-to-stop` refuse during the copy.
- **Changes:** A replica that finds a peer recovering already fetched each study from its head down, while the peer fetches upward. It now also takes the studies in the opposite order, where that was random.
  With 16 or more models missing, it waits 3 s for the peers' answers instead of 0.5 s, because they queue behind the head models, and without an answer it copies the same models as the peer. That change has no test.
  The case, which has one study and no archive, still fails.
  A copy of it with a log archive in a mock bucket lost 28 of 37 models on the replicas, and `backup repair` put all 28 back. Without the archive, the same build lost 34.
- **Not done:** Eight parallel fetches share a slow link, so up to 16 MiB are incomplete when the source disappears. Fewer would slow the recovery on links with a long round trip.
- **Test:** `TestKnownBugThreeDisksWithinOneRecoveryLoseAnOlderModel`, `TestStudiesThatAPeerRepairsLastAreFetchedFirst`, and for the archive `TestRepairTakesALostModelFromTheLogArchive`.
- **Cost:** A long repair begins up to 3 s later while a peer does not answer.
