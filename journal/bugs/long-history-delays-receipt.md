# A revocation's receipt times out for a patient with very many writes

- **Status:** open
- **Found by:** a model, which [measured the audit's pages](../decisions/auditing.md).
- **Symptom:** With 100,000 grants of one patient, a receipt took 1.2 s. By extrapolation, it times out at some hundreds of thousands. The revocation itself does not wait.
- **Cause:** A receipt reads every window of the patient's history.
- **Test:** None. Only a history of that size shows it.
