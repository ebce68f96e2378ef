# Revocations wait behind a model's upload, which then detaches the archive

- **Status:** fixed, unless contributors revoke during three uploads of one round, or the uploads take over 15 s. A first attempt failed, and was undone.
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
  After three uploads or 15 s, the last applies, as before.
- **Measured:** Real processes, a mock bucket that takes 4 s for a model of 4 MiB, rounds of 3 s, six versions, and ten revocations a second by patients who do not contribute. Old and new alternated, on a shared machine.
  The host stole under 0.1% of the CPU time. Other tests shared the cores, most of all in the third new run. `archive verify` passed after each.

  | Build | Revocation p99, ms | Slowest, ms | Detachments | Six versions, s |
  | --- | --- | --- | --- | --- |
  | Old | 1,940, 1,958, 1,954 | 2,007, 2,036, 1,995 | 3, 3, 3 | 29, 30, 29 |
  | New | 51, 146, 544 | 98, 178, 710 | 0, 0, 0 | 51, 55, 60 |
  | New, 12 MiB as a derivation | 91 | 164 | 0 | 57 |

- **Wrong guess:** The first version never uploaded some initial models, because staging canceled the transfer to the leader once two followers had the file.
- **Test:** `TestRevocationDoesNotWaitBehindTheUploadOfAPublishedModel` and `...OfAnInitialModel`, `TestRejectedCandidatesAreUnreadableAndDoNotStarveTheirRound`, `TestNewLeaderUploadsTheCandidateAgain`,
  `TestPublicationDoesNotWaitForAnArchiveThatStoresNothing` and `TestCandidateIsReadableOnlyThroughItsReference`. `TestKnownBugFourthCandidateOfARoundDetachesTheArchive` shows the remainder.
- **Cost:** A slow store now slows the rounds of large studies, where it used to be detached. A large publication takes one more call to the leader, and one more request to the store.
  A round can upload up to four models. The archive has a new kind of object, which a build from before this fix reports as a damaged model.
