# `/metrics` gives exact counts to anyone who reaches its port

- **Status:** open
- **Found by:** a model, from the code.
- **Symptom:** A client without a credential reads the exact counts of uploads, which a private study withholds from its researcher.
- **Cause:** The metrics handler checks no credential. [The manual](../../docs/operators.md#monitoring) says to restrict its port.
- **Test:** `TestKnownBugRemoteClientReadsExactCountersWithoutACredential`, an expected failure.
