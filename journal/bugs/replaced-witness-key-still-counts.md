# A replaced witness key counts toward a majority forever

- **Status:** fixed
- **Found by:** A tester, a model, on real processes.
- **Symptom:** A replaced replica that still ran, and an honest one that was cut off from its peers, cosigned a copied ledger. With the first replica list appended, `verify` confirmed two histories of size 4.
- **Cause:** A verifier accepts every list that the root has signed, and a cosignature named none. The honest replica's line under list 2 also counted under list 1, beside the replaced key.
- **Fix:** A second line by the same key signs the checkpoint with the hash of the signer's list, and Go and Python count a replica only with both. A replica signs its log again when it stores a new list. What the peers signed under the earlier list is in the trees through which the new replica replays.
- **Test:** `TestOnlyDistinctListedKeysFormAMajority` fails without the fix. The tester's script, changed to copy all of a replica's lines, confirms 2 histories before the fix and 1 after it.
- **Cost:** 134 bytes per replica in a receipt, and a second signature. Two replicas with different lists confirm nothing until they have exchanged them. A receipt from before the fix, which no release issued, must be fetched again. Two stolen keys of one list remain a majority, because a client pins only the root.
- **Rejected on paper:** The sequence in the key name, which `cosignature/v1` does not sign. The sequence in the binding, which two lists share if `replace` runs on an outdated directory that reaches no replica.
