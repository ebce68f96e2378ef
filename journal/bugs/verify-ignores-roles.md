# `verify` accepts commands from a role that may not send them

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A signed export in which a researcher approved or reinstated their own study, replaced a patient's key or revoked a credential verified. A running ledger refuses these calls, so only a defective or dishonest one writes such a record.
- **Cause:** `applyEntry` in `internal/audit` compares a credential's role with its command only for exclusions.
- **Fix:** `admitCredential` checks every recorded credential: its role against the kind of command, its holder against the actor, its revocation, and from format 3 its expiry. A saved replay state is discarded once, so that earlier records are checked too.
- **Test:** `TestReplayChecksTheCredentialOfEachCommand` and `TestEveryCommandKindHasRoles`.
- **Cost:** One whole replay for a user of a state file, and for each witness replica.
- **Remains:** A record without a credential is accepted. Honest ledgers have them: from cluster version 1, also if they commit or are resubmitted after an upgrade, from enrollment codes, and from nodes. A holder does not sign its commands, so a dishonest ledger could as well name a reviewer's credential.
