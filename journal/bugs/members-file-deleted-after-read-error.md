# A transient read error deleted `members.json`

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model, from the code.
- **Symptom:** The replica deleted the file, and started without its evidence of later members.
- **Cause:** Every error counted as damage.
- **Fix:** After a read error the replica exits and changes nothing, unless the others complete a linearizable read without it. A damaged file is replaced only once the replica serves.
- **Test:** `TestUnreadableMembersFileIsReplacedOnlyBesideAMajority` failed without the fix.
- **Cost:** If the error persists and no seed reaches a majority, the operator must delete the file, as the message says.
