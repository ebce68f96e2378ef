# Tied weights get separate noise, whose difference fills the clip norm

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** Updates had 1.5 clip norms instead of 0.15, and the published copies differed.
- **Cause:** The file stored two independent tensors, and a device loaded both into one.
- **Fix:** `save_model` records names of the same memory in `fedfence.ties`. The copy is a constant in updates, and each version overwrites it with its source. Storing one tensor only would break `load_state_dict`. Transposed views are not detected.
- **Test:** `TestTiedTensorGetsTheValuesOfItsSourceAndNoNoiseOfItsOwn` and `test_only_names_of_the_same_memory_are_tied`.
- **Cost:** A program that saves one array under two names, but trains them separately, gets an error from the device that names both.
