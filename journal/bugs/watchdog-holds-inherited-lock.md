# The Python watchdog holds the lock of an app that has crashed

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** A device ran under `flock -n`, and `fit` crashed in a private round of 20 s. A restart was refused for 18 s, until the watchdog exited.
- **Cause:** 3c0ce67 replaced `subprocess.Popen`, which closes inheritable descriptors, with `os.posix_spawnp`, which does not.
- **Fix:** The watchdog closes all descriptors above 2 when it starts.
- **Test:** `test_watchdog_closes_inherited_descriptors`, which failed without the fix.
- **Cost:** It still holds them while its interpreter starts.
