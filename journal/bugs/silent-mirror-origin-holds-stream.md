# A mirror waited without a deadline for the first byte of a stream

- **Status:** fixed
- **Found by:** a model, from the code.
- **Symptom:** An origin that lost power right after the TLS handshake left a goroutine and a socket at its mirror.
- **Cause:** `ServeStream` sets a deadline for each batch, but `TakeOver` reads before it.
- **Fix:** That read has a deadline of one minute.
- **Test:** `TestMirrorStreamOfASilentOriginTimesOut`.
- **Cost:** None.
