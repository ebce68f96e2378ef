# A large model's evaluation differed from that of its file

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** The two differed by 0.03%, once, at 1f132b5.
- **Cause:** By reading: that release sent the 16-bit download in query rounds too.
- **Fix:** 03b5111 sends exact weights in those rounds. The original observation was not repeated.
- **Test:** The row `query` in `model/tensor/download_test.go`.
  It fails if `NewDownloadFormat` ignores `IsQuery`.
- **Cost:** A query downloads 32-bit weights.
