# Naming a surviving gateway made a complete restore lose a study's latest model

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** All voters died during the archive's upload of a model. With a gateway's directory among the sources, the restored study had a head version without a model, and published nothing. From the archive alone it continued.
- **Cause:** A gateway applies committed records before the archive has them, and holds no models. The restore appended its `Publish`.
- **Fix:** Nothing after the end of a complete log's archive was acknowledged. So such a restore ends the log before the first later record whose model no source has.
- **Rejected:** Always ending at the archive's end. The later records are harmless, and may be revocations.
- **Test:** `TestCompleteLogEndsBeforeAnUnacknowledgedVersionWithoutAModel`, and the tester's script.
- **Cost:** Unacknowledged writes after that record do not take effect, as they would not without the gateway.
