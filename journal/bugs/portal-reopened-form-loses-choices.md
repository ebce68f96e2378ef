# After "terms changed", the reopened form extends the duration and adds a device

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** 30 days became one year, and a device that the patient had deselected was selected again.
- **Cause:** The defaults came from the latest mandate, and a refused grant left nothing behind.
- **Fix:** The record keeps the expiry and devices of each study's refused grant. They are the defaults until a later mandate exists, also after a reload.
- **Test:** `TestReopenedFormKeepsDurationAndDevices`.
- **Cost:** None.
