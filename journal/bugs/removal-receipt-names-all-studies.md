# The receipt of a device removal names all studies, and no version

- **Status:** fixed
- **Found by:** a tester, a model, with `patient receipt` and `verify`.
- **Symptom:** Both printed "Study: (all)", although a removal ends only the mandates that name its device. Unlike a revocation's receipt, it did not name the last version that includes the patient.
- **Cause:** A removal's history rows have longer keys, so the lookup treated it like a device link.
- **Fix:** The receipt lists the last version of each study in which the removal ended a mandate, and a replay checks them.
- **Test:** The test of `patient remove-device` in `internal/cli`.
- **Cost:** One read of the patient's history per ended mandate.
