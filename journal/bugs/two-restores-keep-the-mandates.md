# Two restores of one log both kept the mandates

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Two simultaneous commands both succeeded. So did a later one from copies of the archive and of an aggregator's directory, which revived a mandate that was revoked in the running first successor.
- **Cause:** The archive's successors were listed only before the build, which takes minutes. A successor's node at a previous address counted as unreachable.
- **Fix:** A restore lists them again before and after it records its own. It also asks each previous address for the root's latest statement.
- **Test:** `TestSimultaneousRestoresPublishAtMostOneSuccessor` and `TestRestoreFromCopiesFindsTheSuccessorAtThePreviousAddresses`, which both fail without the fix.
- **Cost:** Two commands that record at the same moment can both fail. Each then [deletes its record](failed-restore-stays-a-successor.md). Copies from before the fence, without the old cluster directory and with nobody at the old addresses, still need `--replaces`.
