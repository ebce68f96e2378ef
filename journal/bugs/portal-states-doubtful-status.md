# The portal states a consent status that it has reason to doubt

- **Status:** open. Found on 1716145b, and not tried again on cluster version 4
- **Found by:** An independent tester, a model, in a browser.
- **Symptom:**
  1. A patient revokes in one browser and joins again in another. After a navigation, the first shows "Consent revoked" and no Revoke button for 14 s, while the mandate is active.
  2. A revocation that waited in a closed browser ends a later mandate, which is the safe outcome. But the other browser gives no notice, and History dates the patient's decision to its arrival.
  3. After a raise of the pay and a spent budget, the card says that a round "can still include you".
  4. A consent that expires during an outage still reads "Taking part".
  5. The "Saved" banner still tells the patient to start their device after the study is suspended, amended or closed.
  6. Back during a slow "Sign and join" drops the signature without a message. A study that the patient has left does not say why it cannot be joined. Rejoining after "Revoke all" fails once, because the only device is unchecked.
- **Cause:** For the first, navigation and focus do not read the ledger. The third comes from `sparesOpenRound`. The others were not traced.
- **Test:** None yet.
