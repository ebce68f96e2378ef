# `statement --export` did not mark an export with a retired key

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** After `node rotate-secret ledger`, `verify` marked an earlier export as possibly forged. `statement --export`, from which patients are paid, said nothing.
- **Cause:** Only the output of `verify` read the document's mark. The other readers of a signed file, `ledger export --extend` and `--since`, prove it under the current key.
- **Fix:** The statement has the same notice on its standard error, and `retired_key` in its JSON.
- **Test:** `TestStatementMarksAnExportWithARetiredKey`. The case passes.
- **Cost:** None.
