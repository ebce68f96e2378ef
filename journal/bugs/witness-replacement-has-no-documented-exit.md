# A new witness replica and a forked one block each other

- **Status:** fixed in the manual
- **Found by:** An independent tester, a model.
- **Symptom:** After an incomplete restore, a new replica halted on the log of a peer that had followed it. `witness replace` refused that peer until the new replica had completed its first start.
- **Cause:** The manual offered `--confirm-unverified-peers` only after the loss of two disks.
- **Fix:** The manual gives the steps with which the tester recovered all three replicas and the confirmed revocation.
- **Test:** None, because no code changed.
- **Cost:** None.
