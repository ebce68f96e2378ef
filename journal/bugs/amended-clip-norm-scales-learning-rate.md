# Amending `clip_norm` scales an omitted learning rate, which was documented to stay

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** in a private study of a built-in model, an amendment of `clip_norm` also changed `device_learning_rate`.
- **Cause:** the document was wrong. The default rate is proportional to the clip norm, so that the same updates are clipped. See [amend-ignores-clip-norm](amend-ignores-clip-norm.md). The preview lists both changes.
- **Fix:** the document states the proportion.
- **Test:** `TestAmendmentCarriesTheConfiguration` already required it.
- **Cost:** none.
