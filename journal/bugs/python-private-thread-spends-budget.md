# Code that passes the recommended trial spends a private study's whole budget on zeros

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A `read_field` with an SQLite connection served 5 rounds without privacy, and then gave zeros in 5 of 5 private ones. After failed reads had stopped costing budget, it still never trained.
- **Cause:** The app's functions ran on the caller's thread without privacy, and on a new thread with it.
- **Fix:** Both kinds of study use the same threads. The functions that supply data do not get the model, so they run on the caller's thread, and a failed or late read is refunded.
  `build_client`, `fit` and `evaluate` always run on another, so the trial reveals code that is bound to a thread.
- **Rejected:** Running a private `fit` on the caller's thread, after which a session could not end within its window.
- **Test:** `test_trial_without_privacy_uses_the_threads_of_a_private_study`.
- **Cost:** A `fit` that is bound to the caller's thread now fails without privacy too. A read that hangs blocks a single participant, as the read before its first check-in already did.
