# An object's name confirms a guess of its content

- **Status:** open
- **Found by:** a model, in [the design of the history bucket](../decisions/history-loss.md#not-solved).
- **Symptom:** The provider of the bucket can hash a guess of a whole object, and look for that name.
- **Cause:** The name is the hash of the plaintext. Encryption kept the names, so that ciphertext replaces the plaintext of earlier releases.
- **Test:** `TestKnownBugObjectNameConfirmsAGuessOfItsContent`, an expected failure.
