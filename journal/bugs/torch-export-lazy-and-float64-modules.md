# The PyTorch exporter mishandled three kinds of module

- **Found by:** A tester, which was a model.
- **Symptom:** A lazy module, and a float64 module with a float32 example, raised PyTorch's own error. A parameter of the shape `[1, C, L]` gave a file that `study create` refused.
- **Cause:** The exporter ran the example in its own precision, on tensors that might not exist yet. A `parameter` layer had at most two axes.
- **Fix:** The example takes the module's precision. A lazy layer is refused by name, because weights that only the exporter's copy had would not be the module's. A `parameter` may have a first axis of size 1, so its tensor keeps the shape that `load_state_dict` expects.
- **Tests:** `test_torch_export.py`, `TestParameterMayHaveAnAxisForTheRows`.
