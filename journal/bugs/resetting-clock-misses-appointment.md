# A device whose clock reset at each boot did not reach its appointment

- **Status:** fixed
- **Found by:** A tester, a model, by reading the code. A test repeated it.
- **Symptom:** A device that runs one session per boot trained once, and then sent no request.
- **Cause:** After a step back of the wall clock, no time counted as elapsed. Only the sessions' own duration brought the appointment closer.
- **Fix:** A step back makes the check-ins and the read of the mandates due, as a step forward does.
- **Test:** `TestDeviceWhoseClockResetsAtEachBootKeepsTraining`. `TestScheduleSurvivesAClockStepAndADamagedFile` and `test_next_session_continues_from_the_files` expected no request after a step back, and now expect exactly one check-in and one read.
- **Cost:** Those two requests. At first the device also [repeated its round](clock-step-trains-round-again.md). A boot whose clock reads later than at the previous session's end still counts only the difference.
