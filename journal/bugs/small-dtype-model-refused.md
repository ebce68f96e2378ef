# A model of 16 MiB with BOOL or 8-bit tensors is refused

- **Status:** open
- **Found by:** a tester (a model).
- **Symptom:** "model has 17000004 parameters, above the limit of 16777216".
- **Cause:** constant values have a coordinate in every update and sum, and count toward that limit.
- **Fix:** none; the limit is now documented, and the message explains it. Two designs were examined and not built. A limit of 2²⁶ needs sums of 512 MiB and updates of 128 MiB. Leaving constants out of the vector changes the device protocol, and breaks the disk quotas, memory reservations and archival, which derive a model's size from its parameter count.
- **Test:** `test/knownbugs/small_dtype_model_refused.py` shows it.
- **Cost:** none.
