# A backup limits revocations to 25 a second per replica

- **Status:** fixed for transfers that a replica sends or receives, except uploads to a bucket
- **Found by:** An independent tester, a model.
- **Symptom:** During a backup on 25 Mbit/s, revocations that needed a quarter of the link had a p99 of about 60 s.
- **Cause:** `Pacer.adjustRate` slows patients' handshakes while the link has a queue. The transfer is exempt, and fills whatever the pacer frees.
- **Fix:** `TransferPacer` slows snapshots, repairs and the large messages of staff at half the delay at which handshakes slow. The fetch of a segment now times out only without progress. The p99 fell from 53.7 s at `dade5696` to 3.7 s. See [the design](../decisions/bounded-retries.md).
- **Test:** `TestTransferYieldsAtADelayThatHandshakesTolerate`. Only the case covers its use in the server.
- **Cost:** While a storm fills the link, a backup or a replica's recovery gets 100 KB/s. Another program on the same link still holds the handshakes at 25 a second.
- **Expected failure:** None. Only a benchmark on a limited link shows what remains. The replica cannot pace another program.
