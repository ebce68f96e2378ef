# Candidates of a crashed leader are never deleted from the log archive

- **Status:** open.
- **Found by:** An independent tester, a model, in the code. The expected-failure test reproduces it.
- **Symptom:** A leader that crashes between a candidate's upload and its reference leaves one object under `candidates/`, of the model's size, for each waiting command. So does a failed deletion. Its key was only in that leader's memory, so it discloses nothing.
- **Cause:** Only the session that uploaded a candidate knows its name. Published candidates keep their names, so a listing cannot tell them from orphans.
- **Considered, and not built:** A sweep would have to read the start of every object under `models/`, and exclude a reference that a paused former leader has yet to write. A wrong deletion would lose a published model, and break P11, to free a little space.
- **Test:** `TestKnownBugNewLeaderKeepsTheOrphanedCandidateOfItsPredecessor`.
