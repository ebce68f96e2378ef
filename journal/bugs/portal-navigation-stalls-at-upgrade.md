# With a debugger attached, a navigation in Chromium can stall while the service worker is replaced

- **Status:** not reproduced
- **Found by:** a model that repeated an upgrade from release 116244a under WebDriver.
- **Symptom:** a navigation never committed, in 3 of 48 upgrades. The previous page still ran, and the new worker was active.
- **Cause:** a race in Chromium 156 that showed only while a DevTools session was attached to the service workers, as under WebDriver. The navigation begins after the new worker is installed and before it is active. A page and a worker of ten lines, without the portal's code, stall too. Each trial below navigated within 40 ms of the installation:

  | Page | Browser | Stalls |
  | --- | --- | --- |
  | Minimal | No debugger | 0 of 1,356 |
  | Minimal | WebDriver | 7 of 123 |
  | Minimal | No WebDriver, only `Target.setAutoAttach` for service workers | 15 of 243 |
  | Portal, upgraded from 116244a | No debugger | 0 of 265 |
  | Portal, upgraded from 116244a | WebDriver | 2 of 253 |

- **Fix:** none, because a patient's browser has no debugger attached.
- **Test:** none. No test replaces a worker under WebDriver, and `openPage` does not retry.
- **Cost:** none.
