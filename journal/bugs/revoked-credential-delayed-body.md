# A revoked registrar or operator still commits a call whose body arrives after the revocation

- **Status:** fixed
- **Found by:** the independent tester of auditing and access, a model.
- **Symptom:** a call whose header preceded `credential revoke`, and whose body followed it, replaced a patient's key, closed an account or removed a voter.
- **Cause:** the credential was checked before the body was read. Registrars' commands and membership changes did not carry it to where they take effect.
- **Fix:** every command of a person carries the credential, which the state machine checks; replicas of 1f132b5 apply that alike. From cluster version 3, a redeemed enrollment code carries its registrar's count of revocations. The leader checks the credential of a membership change once every earlier operator's command is applied. A leader of 1f132b5 ignores that field.
- **Test:** `TestRegistrarCallAdmittedBeforeItsRevocationChangesNothing`, `TestCodeVerifiedBeforeItsRegistrarsRevocationChangesNothing`, `TestMembershipChangeDoesNotFollowTheRevocationOfItsCredential`. Each fails without the fix.
- **Cost:** a registrar's record also holds the serial number, holder and expiry. The field `Command.registrar_revocation_count` is new.
