# A follower could refuse its snapshot permanently for lack of space

- **Status:** partly fixed
- **Found by:** a model, from the code. It was not reproduced with processes.
- **Symptom:** Models fill every disk up to its reserve. A follower that then needs a snapshot refuses it, so writes stop with the next failure.
- **Cause:** Snapshots were refused like models, although a replica takes no consent write without one. A snapshot that Raft ignored, as from a deposed leader, also kept its space until the ledger had passed its index.
- **Fix:** A snapshot may use three quarters of the reserve. Each transfer first deletes the ignored snapshots, and is refused until the previous one is restored.
  A snapshot that does not fit even so is still refused, and `status` exits with 1: deleting the previous ledger first could lose the last copy of an entry.
- **Test:** `TestDiskSpaceIsReservedForConsentWrites` and `TestReceivedSnapshotsDoNotAccumulate` failed without the fix.
- **Expected failure:** `TestKnownBugSnapshotIsRefusedWithinTheLastQuarterOfTheReserve`.
