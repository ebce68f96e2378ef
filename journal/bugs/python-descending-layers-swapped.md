# Python swapped layers of equal shapes that were declared in descending order

- **Status:** fixed, except for descending keys that are whole numbers
- **Found by:** a tester (a model), on real processes. Release 1f132b5 has it too.
- **Symptom:** with a model file sorted by name, and a client that has `get_parameters` but no module, `fit` got `up1` as `up2` and the reverse. The loss was 0.0004 on the devices, and 1.03 for the published tensors by name.
- **Cause:** layers whose names differed only in digits were assumed to ascend.
- **Fix:** only an index orders them: a whole component of the name, as in `layers.2`, or the number that `save_model` gives a list's array. Otherwise an error asks for `tensor_names`. A `ModuleDict` with descending numbers as keys cannot be told from a list.
- **Test:** `test_sorted_file_is_given_to_fit_in_the_clients_order` failed without the fix. `test_known_bug_layers_with_descending_numeric_keys_are_not_swapped` is an expected failure. Refusing such names would also refuse every `Sequential` with equal layers.
- **Cost:** such a client now needs `tensor_names` also for `fc1` and `fc2` of equal shapes.
