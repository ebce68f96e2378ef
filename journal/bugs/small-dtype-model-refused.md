# A model of 16 MiB with BOOL or 8-bit tensors is refused

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** "model has 17000004 parameters, above the limit of 16777216".
- **Cause:** each constant value had a coordinate in every update and sum, and counted toward that limit.
- **Fix:** in a model above the limit, and only there, a constant BOOL or integer tensor has at most one coordinate for each 4 bytes. Disk quotas, memory reservations, timeouts and archival assume 4 bytes per parameter, so they are unchanged. Leaving constants out would have broken them, and a limit of 2²⁶ needs sums of 512 MiB. A device of 1f132b5 would answer such a private round with zeros and spend budget, so it gets an unknown query kind, which it skips.
- **Test:** `TestOnlyAModelWithExcessValuesHasNarrowConstants`, `TestUpdateChangesTheTensorsAfterANarrowConstant`, `TestEarlierDeviceSkipsAModelWithNarrowConstants`, and `test_narrow_constants.py`. With processes, Go and Python devices trained a model of 66,000,003 values, and a private one of 17,000,003. Those of 1f132b5 reported the kind and spent nothing.
  The first two tests fail if each constant value has a coordinate.
- **Cost:** such a model needs cluster version 3. Uploads hold zeros for the constants, as for frozen F32 tensors of the same size. A Go or phone trainer gets every value as float32: up to 256 MiB for each copy. A device that skips a round still counts toward its cohort.
