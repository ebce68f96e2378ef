# Revocations wait behind a model's upload, which then detaches the archive

- **Status:** fixed, unless an upload outlasts a hold while the round's own contributors keep revoking, or takes over 15 s. A first attempt failed, and was undone.
- **Found by:** A model that reviewed the design. It was then reproduced on real processes.
- **Symptom:** With models of 4 MiB whose uploads took 4 s, revocations took up to 2.06 s, and a healthy archive was detached 3 times in 45 s. A restore after the loss of all replicas was not complete.
  This fails safe: the delay ends at the detachment timeout, `status` reports the detachment, and such a restore suspends every mandate.
- **Cause:** Every model is stored before its record, and so before all later records.
- **Failed attempt:** Commit c62b286f stored only a small mark before the record of a model of at least 65,536 parameters, and the model afterwards. Only the publication and the reads of that model waited for it, and a late model detached the archive.
  In one run, the slowest of about 240 revocations took 0.22 s, with no detachment. But it narrowed P11, and an independent tester, a model, found three new bugs:
  a [revived mandate](late-model-detaches-after-heartbeat.md), an [archive that stayed detached](pending-models-prevent-attachment.md), and a [study without any model](large-initial-model-is-lost.md).
- **Fix:** The opposite order. Before a replica proposes a `Publish` or a `CreateStudy` with a model of at least 256 KiB, it has the leader upload the staged model, and waits for that.
  After the commit, the leader writes a small reference in the model's place, and then the record. Heartbeats, detachment and P11 are untouched, and without the upload everything works as before.
  - **Rejected candidates** differ from the version by a revoked update. Deleting them would not suffice: `s3:DeleteObject` is optional, a bucket may keep versions, and the leader may crash.
    So each has a random name and its own key, and only the reference has that key. Deletion only frees space.
  - **The coordinator polls:** `Commit` answers `is_pending` after 250 ms, so no timeout between servers changes. Each poll checks the manifest, so a contributor's revocation ends the attempt at once.
  - **Holds** are not renewed during the wait, and end at their usual timeout.
  - **A new leader** uploads the candidate again from its own disk. A replica whose call to the leader fails proposes at once, and makes no such call for 10 s. No test covers that backoff.
  - **A detached archive** gets candidates only while it has caught up and stores records in time. Otherwise it could never attach behind a steady stream of slow models.
- **What remains, and why:** A contributor's revocation that arrives during an upload either precedes the `Publish`, and voids the upload, or follows it, and needs the model in the archive before its own record.
  The correction is as large as the model, and is itself the revoked update. So if contributors revoke faster than the store takes a model, either the round starves (P9), or a restored version lacks its model (P11), or revocations wait.
  The last applies, as before, after three uploads or 15 s. It applies at once if the latest upload's speed predicts over 0.75 s, and the round's exclusions predict a revocation in that time.
- **Measured:** Real processes, a mock bucket that takes 4 s for a model of 4 MiB, rounds of 3 s, six versions, and ten revocations a second by patients who do not contribute. Old and new alternated, on a shared machine.
  The host stole under 0.1% of the CPU time. Other tests shared the cores, most of all in the third new run. `archive verify` passed after each.

  | Build | Revocation p99, ms | Slowest, ms | Detachments | Six versions, s |
  | --- | --- | --- | --- | --- |
  | Old | 1,940, 1,958, 1,954 | 2,007, 2,036, 1,995 | 3, 3, 3 | 29, 30, 29 |
  | New | 51, 146, 544 | 98, 178, 710 | 0, 0, 0 | 51, 55, 60 |
  | New, 12 MiB as a derivation | 91 | 164 | 0 | 57 |

  `bench` with two studies of 1 MiB, rounds of 10 s, and 40 revocations a second, of which 1.5 exclude an update of each round. One run each, old / new:

  | Upload, s | Revocation p99, ms | Round close to version, slowest, ms | |
  | --- | --- | --- | --- |
  | 0.2 | 164 / 39 | 286 / 562 | Before the prediction, which does not apply here |
  | 0.6 | 586 / 46 | 1,061 / 1,665 | |
  | 1.5 | 1,485 / 1,497 | 1,617 / 1,670 | |
  | 1.5 | 1,510 / 1,492 | 1,661 / 5,427 | Before the prediction: three useless uploads, and no round on time |
  | 4 | 220 / 1,600 | 218 / 5,169 | Before the prediction. The old build's times show that it was detached throughout. |

  Four such pairs at once overloaded the cores, and missed their expectations in both builds. With uploads of 4 s, the new build's slowest revocation then took 2.1 s.
- **Wrong guesses:** A limit of three uploads seemed enough for a storm, but made every round late. The first version never uploaded some initial models, because staging canceled the transfer to the leader once two followers had the file.
- **Later finds:** The wait [aborted a round](upload-wait-aborts-round.md), a [leader without the candidate](leader-without-candidate-delays-rounds.md) delayed every round, a [slow store did not attach again](slow-store-never-reattaches.md), and [orphaned candidates stay](orphaned-candidates-stay-in-archive.md).
- **Test:** `TestRevocationDoesNotWaitBehindTheUploadOfAPublishedModel` and `...OfAnInitialModel`, `TestRejectedCandidatesAreUnreadableAndDoNotStarveTheirRound`, `TestNewLeaderUploadsTheCandidateAgain`,
  `TestPublicationDoesNotWaitForAnArchiveThatStoresNothing`, `TestUploadIsSkippedOnlyIfItOutlastsAHoldAndARevocationIsExpected`, `TestRoundStopsWaitingForAStalledUpload` and `TestCandidateIsReadableOnlyThroughItsReference`. `TestKnownBugFourthCandidateOfARoundDetachesTheArchive` shows the remainder.
- **Cost:** A slow store now slows the rounds of large studies, where it used to be detached. A large publication takes one more call to the leader, and one more request to the store.
  A round can upload up to four models. The archive has a new kind of object, which a build from before this fix reports as a damaged model.
