# The exporter trained layers that `no_grad` or `eval()` froze

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A backbone under `torch.no_grad` was trained. Batch normalization and dropout that `train()` kept in the evaluation mode ran in the training mode, with errors of up to 4.3 times a step. `x[:, (0, 2)]` raised an `IndexError`.
- **Cause:** The trace recorded neither mode, and a tuple was not taken for a list.
- **Fix:** An operation under `no_grad` that depends on a trained parameter is refused. Such batch normalization gets frozen statistics, and such dropout is omitted.
- **Test:** `test_error_names_what_a_graph_cannot_express` and `test_modes_that_a_graph_can_express_are_exported`.
- **Not changed:** At a bound of `relu6` and at a tie of `amax`, where no derivative exists, a graph chooses another subgradient than PyTorch.
