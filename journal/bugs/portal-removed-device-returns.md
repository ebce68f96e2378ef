# A removed device returns and trains

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** A second browser that had also linked the device selected it by default. A grant that was pending there named it. "Remove" did not notice a mandate that the stored audit lacked. After a restore, the second browser offered only the removed device.
- **Cause:** Each browser had its own list of devices, and inferred removals from ended mandates.
- **Fix:** Links and removals are signed writes. The ledger ends the device's mandates and refuses later ones, and the page takes the list from the audit. It offers to sign the ended studies for the other devices. See [the design](../decisions/portal-outbox-and-devices.md).
- **Test:** With two browsers: `TestRemovedDeviceIsNotOfferedByAnotherBrowserThatLinkedIt`, `TestPendingGrantOfAnotherBrowserCannotNameRemovedDevice`, `TestRemovalEndsMandatesThatTheBrowserHasNotSeenAndOffersThemAgain` and `TestSecondBrowserOffersTheLinkedDevicesAfterRestore`.
- **Cost:** A removed device needs a new key to return. A device that an earlier page stored, and that no active mandate names, is not selected by default.
