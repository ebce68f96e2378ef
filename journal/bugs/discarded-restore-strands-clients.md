# A command that followed a discarded restore never finds the real successor

- **Status:** fixed, with [client-forgets-earlier-clusters](client-forgets-earlier-clusters.md) for a successor at other earlier addresses
- **Found by:** an independent tester, a model.
- **Symptom:** A first restore named wrong addresses, and a second replaced it at the original ones. `patient revoke` tried only the wrong addresses, in every later process.
- **Cause:** The library keeps the addresses of the description that it is given as fallbacks. The command line applied the stored statement first, so the library never saw those of `cluster.json`.
- **Fix:** Commands without a credential, and `device run`, pass the cluster file itself.
- **Test:** `TestPatientCommandKeepsTheClusterFilesAddressesAfterARestore`, which fails without the fix.
- **Cost:** None.
