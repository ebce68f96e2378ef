# Nine presses of "Show more" stop all refreshes

- **Status:** fixed
- **Found by:** a model that read the code.
- **Symptom:** Every later audit request failed, until a reload.
- **Cause:** The page size grew tenfold with each press, beyond 32 bits.
- **Fix:** A request asks for at most 10,000 entries.
- **Test:** `TestRepeatedShowMoreKeepsPageSizeValid`, which fails without the fix.
- **Cost:** None.
