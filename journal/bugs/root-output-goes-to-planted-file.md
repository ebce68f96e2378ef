# Root's output went to the user who had planted its file or directory

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** In a group-writable directory, `ledger export --force` as root gave the export to the user who had created a file of that name.
- **Cause:** A regression of [inherited owners](root-command-locks-out-service-user.md), which exempted only a world-writable parent. So a planted directory or link, even in `/tmp`, also received root's keys and credentials, in Go and Python.
- **Fix:** An entry counts as planted if it is not root's, and its directory is another user's and group- or world-writable. No owner is inherited through such a file, directory or link, anywhere on the path.
- **Elsewhere:** `patient invite` appends to its output, so it wrote codes into a planted file even before. It now refuses one.
- **Tests:** `TestPlantedDirectoryOrLinkGivesItsOwnerNoFile`, `TestCodesAreNotWrittenToAPlantedFile` and `test_planted_entry_gives_its_owner_no_file`. `TestFileThatRootReplacesKeepsItsOwnerExceptInASharedDirectory` had asserted the bug for mode 770, and now expects root.
- **Cost:** Root again locks a service user out of a directory below such a shared one.
