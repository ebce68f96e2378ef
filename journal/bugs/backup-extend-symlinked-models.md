# `backup extend` did not follow a symbolic link

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It reported every model as lost.
- **Cause:** `filepath.WalkDir` follows no link.
- **Fix:** The index follows links at every level. A dangling one is an error.
- **Test:** `TestModelIndexFollowsSymbolicLinks`. It fails without the fix.
- **Cost:** None.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. The tests above replace the case, as checked by another tester, a model.
