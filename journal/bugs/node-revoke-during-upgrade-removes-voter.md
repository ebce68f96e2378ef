# `node revoke` failed after it had removed the voter

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** At cluster version 1 it left two members, without saying so.
- **Cause:** The removal precedes the rotation, which that version rejects.
- **Fix:** The command checks the cluster version first. After any other failure of the rotation, it says that the member is removed and that a second run finishes.
- **Test:** `TestNodeRevocationThatTheClusterVersionRefusesRemovesNoMember`. It fails without the fix.
- **Cost:** None.
