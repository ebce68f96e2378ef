# An observer of a device's link can infer its study and its revocations

- **Status:** open, as a [limit of the design](../../docs/reference/guarantees.md#what-is-not-detected-or-promised)
- **Found by:** a model, from the design.
- **Cause:** Check-ins follow the study's rounds, and transfers have its model's size. A handshake names its purpose in clear, so that a busy replica can admit revocations first.
- **Test:** `TestHandshakeNamesThePurposeOfACall` requires the ALPN names. Both are intended, so there is no expected failure.
