# A refresh of the portal removed the button that removes a device, or lost a click

- **Status:** fixed
- **Found by:** A browser test, once [a navigation refreshed the page](portal-states-doubtful-status.md). A model that reviewed the tests found that they then suppressed that refresh. The lost click is from the code.
- **Symptom:** A patient opened the list of devices after a restore, and it vanished until the restored audit arrived. If a refresh changed a section between the press and the release of the mouse button, the click had no effect.
- **Cause:** The list required an audit, which the page discards when it discovers a restore. A changed section gets new elements, and a browser sends no click to a button that was not pressed.
- **Fix:** The list stays, without each device's studies, because a removal needs only the key. A release on the replacement of the pressed button, with the same ID and text, clicks it. The tests run with the refresh.
- **Remains:** Until the restored audit arrives, the page offers "Revoke all" but lists no study, because the restored cluster may have other study IDs. A new banner can still move a button from under the pointer.
- **Test:** `TestDeviceIsRemovedWhileThePageDiscoversARestore` and `TestClickSurvivesARefreshThatReplacesItsButton`.
