# The portal stated a consent status that it had reason to doubt

- **Status:** fixed
- **Found by:** An independent tester, a model, in a browser on 1716145b.

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | After the patient joined again in another browser, the first showed "Consent revoked" and no Revoke button for 14 s. | Only a timer and a change of visibility read the ledger. | A change of the view and a focus event do too. Without an answer in 2 s, the page says that it may be out of date. |
| 2 | A revocation that waited in a closed browser ended a later mandate, which is the safe outcome. The other browser gave no notice, and History dated the decision to its arrival. | The page did not compare audits. A revocation has no time of signing. | A banner names each mandate that the page had shown as active, and that another browser or a device has revoked. History says when a revocation took effect. |
| 3 | After a raise of the pay and a spent budget, the card said that a round "can still include you". | `sparesOpenRound` took any amendment for a lower budget. | The amendment must follow the last contribution, and the terms before it must have allowed another. |
| 4 | A consent that expired during an outage read "Taking part". | Only the stored audit gave the state. | The page compares the expiry with its lower bound of ledger time. If only the device's clock has passed it, the card says that it cannot be confirmed. Revoke stays. |
| 5 | The "Saved" banner told the patient to start their device after the study was suspended, amended or closed. | It checked only that the mandate was active. | It uses the state of the card. |
| 6 | Back during a slow "Sign and join" dropped the signature silently. A study that the patient had left did not say why it could not be joined. | Neither had a message. | Both have one. |

- **Tried again:** 1 to 5 and the dropped signature repeated: each assertion fails without its fix. Rejoining after "Revoke all" no longer failed, because the ledger now lists device links.
- **What failed:** With a refresh after every navigation, one existing browser test lost a button while its page discovered a restore. Suppressing that refresh in the tests hid [a bug of the page](refresh-loses-button-or-click.md).
- **Remains:** A card changes to expired with the next refresh attempt, so up to 15 s late.
- **Test:** `TestPageFollowsTheDecisionsOfAnotherBrowser` (1, 2), `TestCardDoesNotPromiseARoundAfterARaiseOfThePayAndASpentBudget` (3) and `TestPageStatesNoStatusThatTheStudyOrTheClockContradicts` (4 to 6).
- **Cost:** One read of the audit for each change of the view, and for each focus event.
