# 4-bit rounding shrinks a private update

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a version moved by 0.88 times the update.
- **Cause:** the rounding added to the norm, so the vector was scaled down to fit the bound.
- **Fix:** devices send 8 bits.
- **Test:** `TestCompactPayloadKeepsTheNormBoundWithoutShrinking`. The case failed at 1f132b5.
  With factors of 4 bits the test fails, with a gain of 0.93 to 0.95 at the bound.
- **Cost:** the payload of a large private model doubles. Devices of 1f132b5 still send 4 bits.
