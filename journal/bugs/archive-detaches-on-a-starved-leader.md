# A paused or starved leader detached a healthy archive

- **Status:** fixed
- **Found by:** CI, on a machine starved of CPU. A model that reviewed the design had predicted it.
- **Symptom:** `TestPacksReplaceTailObjects` logged three detachments, two without any error of the store. P11 lapsed just when a host was in trouble.
- **Cause:** The timeout was the wall-clock age of the first record that the archive lacked. It included the leader's own pauses, and the time in which the archive stored earlier records.
- **Fix:** The timeout, the wait of a new leader and the condition for attaching use a clock that advances at most 100 ms between two polls, which are 25 ms apart. The 2 s start again when the archived position rises.
  A record still waits at most 4 s of that clock, because an archive that is being refilled makes progress for minutes.
- **Tests:** `TestTimeoutOmitsPausesOfTheProcess` and `TestTimeoutStartsAtTheLastProgressOfTheArchive`. Tests that are not about the timeout now set it to an hour, with the hidden flag `--archive-timeout`.
  `TestFailingArchiveIsDetachedAndAttachedAgain` keeps its bounds of 2 and 4 s, on the wall clock. It subtracts from the upper one only the pauses that it observes itself. Fault tests under load keep the shipped timeout, and run alone.
- **Cost:** A slow archive can delay a write by 4 s instead of 2 s. A starved leader detaches a failed archive later.

The test's failure itself had [another cause](tail-of-an-earlier-session-is-not-packed.md).
