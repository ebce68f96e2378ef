# A write recreates an archive directory that has just disappeared

- **Status:** fixed
- **Found by:** `TestSuspendedSurvivorsConfirmNoSilence`, once, at a load average above 300.
- **Symptom:** The archive's directory was moved or unmounted during a write. The replica created it again, and archived into the empty directory instead of detaching.
- **Cause:** `PutObject` checked that the root exists, and then created the object's directory with all of its parents.
- **Fix:** It creates only directories below the root. The first guess, that a detached leader attaches an empty archive, was wrong.
- **Test:** `TestWriteDuringTheRemovalOfTheRootDoesNotRecreateIt` failed 5 of 5 runs without the fix, and passed 20 of 20 with it.
