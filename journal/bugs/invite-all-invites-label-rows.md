# `invite-all` invites a label between other rows

- **Status:** fixed among codes. No rule can find a label that has the form of the IDs
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** The row `Ward B` between numeric IDs got an enrollment code. So did footers among names, user names and random codes.
- **Cause:** [Only the first and the last row](invite-footer-and-label-rows.md) were compared with the other IDs.
- **Fix:** Every row is compared. A row's position no longer matters.
- **Test:** `TestLabelBetweenTheIdentifiersIsRefused`.
- **Cost:** Among codes, a patient such as `Baby of 1001` needs an ID with a digit and without spaces.
- **Remains:** These pairs differ only in what a word means to a reader, so a rule that refuses the label refuses the patient:

| IDs with a label | IDs of three patients |
| --- | --- |
| `Vũ Lan`, `Khoa Nhi` (the children's ward), `Lê An` | `Vũ Lan`, `Khoa Nhi` (a person), `Lê An` |
| `BN 11`, `ICU 2`, `BN 12` | `BN 11`, `ER 2`, `BN 12` |
