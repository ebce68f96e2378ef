# `restore --confirm-incomplete` halted a healthy cluster for good

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** On a machine without the operator's credential, the command replaced a cluster whose nodes were all up and reachable. Every replica exited, and refused to start again.
- **Cause:** Only two answers to an operator's call showed that the ledger served, and any error counted as silence. The archive's end was compared only after the fence was written.
- **Fix:** The command also tries a public read, which needs a majority and no credential, at every replica and gateway. It repeats that after the confirmation. Before it writes the fence, it requires that no archive has changed for 3 s since it opened them.
- **Test:** `TestRestoreWithoutACredentialDoesNotReplaceALiveCluster`, with a backup and a reachable replica, and with an archive and an unreachable one. Both variants of the tester's script pass.
- **Cost:** Up to 3 s, and 5 s for each further probe of addresses that drop packets.
- **Remains:** With only a backup, and no route to any node, the operator's confirmation is the only evidence.
