# The cluster version once stayed at 1 for 20 s after an upgrade

- **Status:** not reproduced
- **Found by:** a tester, a model.
- **Symptom:** All replicas ran the new build, and the version had not risen after 20 s.
- **Cause:** Unknown. The leader checks at every step, and needs only a recent probe of every member, learners and gateways included.
- **Fix:** None.
- **Test:** In 10 upgrades of three idle replicas of 116244a, in random order and with SIGTERM or SIGKILL, the version rose within 0.5 s.
- **Cost:** None.
