# `embedding((age / 10).long())` was exported, and computed zeros

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Predictions differed from the module's by 0.28 in probability, because 57 / 10 is no index.
- **Cause:** The exporter treated `long()` and `int()` as the identity.
- **Fix:** It refuses them, unless the operand is an input that was only selected, and shifted or clamped by integers.
- **Test:** `test_error_names_what_a_graph_cannot_express` and `test_modes_that_a_graph_can_express_are_exported`.
- **Cost:** A computed index is refused even if it is exact. An input column with fractions still gives zeros, as the manual says.
