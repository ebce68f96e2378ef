# One flipped bit in the secret of `node.json` gave valid enrollment codes a final refusal

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** That replica answered other replicas' codes with `unauthenticated`, and they refused its codes. `status` exited with 0.
- **Cause:** A start checked only the secret's length.
- **Fix:** `secret-checksum.txt` has the secret's generation and hash. A start or `init add` fails if only one of them differs. A start writes a missing or outdated checksum.
- **Test:** `TestStartRefusesADamagedSecret`. The tester's script passes.
- **Cost:** Damage before the first start of this release is not detected, nor in a read-only directory of an earlier release. A damaged checksum can stop a start too.
- **Regressions:** [A retired checkpoint key](secret-repair-keeps-retired-key.md) and [a blocked revocation](checksum-blocks-node-revoke.md).
- **Rejected on paper:** A key in `node.json`, which earlier releases refuse during a rolling upgrade.
