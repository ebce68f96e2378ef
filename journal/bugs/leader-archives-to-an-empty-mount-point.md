# A leader archived to an empty mount point unnoticed

- **Status:** fixed
- **Found by:** a tester, who is a model.
- **Symptom:** With the shared directory unmounted on the leader only, it copied the history to its own disk and stayed attached. No node reported anything. After a loss of the disks, `restore` would have suspended every mandate.
- **Cause:** A leader cannot tell an empty mount point from an emptied archive, and the other nodes only looked for the fence.
- **Fix:** Every 5 s, each node checks that its location has the announced position. `status` and `FedfenceArchiveFailing` show the error. The ledger stays attached, because a follower cannot know whose mount is wrong.
- **Test:** `TestFollowersReportALeaderThatArchivesToAnEmptyMountPoint`.
