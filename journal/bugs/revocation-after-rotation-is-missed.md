# A client misses a node's revocation that follows a rotation

- **Status:** fixed
- **Found by:** the independent tester of the root key, a model.
- **Symptom:** a running Go client kept trusting a revoked node until the server list changed again.
- **Cause:** on a resumed session it read the list before the statement, and dropped the entry that the new authority had signed. It kept the list's tag, so no server sent the entry again.
- **Fix:** after a statement, the tag is that of the entries that the client has retained.
- **Test:** `TestClientThatMissedARotationLearnsOfANodeThatTheNewAuthorityRevoked`.
