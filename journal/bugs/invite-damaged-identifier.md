# `invite-all` invites `7.90881E+11`, `#N/A` and `NULL`

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** each got an account, without a message.
- **Cause:** any text was an identifier.
- **Fix:** `addIdentifier` refuses what a spreadsheet has damaged, and names the line.
- **Test:** `TestDamagedIdentifierIsRefused`. The case failed at 1f132b5.
  The test fails without `damagedPattern`.
- **Cost:** none.
