# An aggregator acknowledged uploads alone just when it learned that it was cut off

- **Status:** fixed
- **Found by:** a tester, a model, who dropped the packets between two aggregators.
- **Symptom:** In 3 of 4 rounds, 4 or 5 acknowledged updates were missing from the version, and no count showed it.
- **Cause:** An upload was checked for a broken link only before it waited for its mirror. The report of the broken link then removed the last candidate, which permitted an acknowledgement without a mirror.
- **Fix:** The acknowledgement checks the link to the coordinator again. An aggregator with a broken link also acknowledges nothing while its study is about to move, because the successor may be on the other side.
- **Cost:** Those uploads get no response, and the devices resend them elsewhere.
- **Test:** `TestAggregatorThatIsCutOffFromItsPeersAcknowledgesNoUpload`, in which 17 to 35 attempts were acknowledged before.
