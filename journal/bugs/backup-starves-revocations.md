# A backup limits revocations to 25 a second per replica

- **Status:** open. Its case failed on 1716145b, and was not run on cluster version 4. No fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** During a backup on 25 Mbit/s, revocations that needed a quarter of the link had a p99 of about 60 s.
- **Cause:** `Pacer.adjustRate` slows patients' handshakes while the link has a queue. The transfer is exempt, and fills whatever the pacer frees.
- **Test:** None yet.
