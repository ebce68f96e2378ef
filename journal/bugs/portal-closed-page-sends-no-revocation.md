# A pending revocation is not sent once the page is closed

- **Status:** fixed
- **Found by:** a model that compared the documented limits with the requirements.
- **Symptom:** a patient who revoked offline and closed the page stayed in the study until their next visit.
- **Cause:** only the page sent writes.
- **Fix:** the page registers for Background Sync. Unless a page is visible, the service worker then sends the stored revocations in order. It sends no grant, signs nothing, and leaves the record to the page, whose next resend returns the same receipt. [What remains](../decisions/stated-limits-clients.md#a-closed-page-and-a-compromised-portal) is outside the page's control.
- **Test:** `TestServiceWorkerSendsRevocationAfterPageIsClosed`, which fails without the fix. It dispatches the event through DevTools, so the browser's own schedule is untested.
- **Cost:** the browser starts the worker again after a revocation, usually to find nothing pending.
