# `invite-all` and `study create` accept a second header in another order again

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** phone numbers were invited as IDs, and two columns shared their categories. This was never released.
- **Cause:** the same removal as in [reordered-header-makes-device-eligible](reordered-header-makes-device-eligible.md).
- **Fix:** the check applies to every reader again.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
