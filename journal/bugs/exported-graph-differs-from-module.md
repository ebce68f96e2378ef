# An exported graph computes another function than its module

- **Status:** fixed, and never released
- **Found by:** an independent tester, which was a model. It exported 84 modules, and compared the outputs in Go with PyTorch's.
- **Symptom:** Seven were exported without an error, and gave other outputs: `+=` on a value with a second name, `ReLU(inplace=True)` on a value that an `Identity` or a view shares,
  a branch on `self.training`, and `torch.max_pool1d` with a positional `ceil_mode`.
- **Cause:** `torch.fx` records `+=` as `+`, and the exporter relied on comparing outputs for the example, which is zeros in the manual. It followed no aliases, and traced only the training mode.
- **Fix:** The trace records augmented assignments. An operation in place is refused if a later node reads its memory through any earlier value. The traces of both modes must be equal, apart from dropout.
- **Test:** `test_error_names_what_a_graph_cannot_express`.
