# On slow links to the replicas, the HTTP/2 ping timeout ended every staging

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With 8 Mbit/s toward the replicas and a 4 MB model, staging failed after about 1.5 s, and no round was published.
- **Cause:** Pings, heartbeats and probes waited behind the model, in the socket's send buffer and in frames of 512 KiB.
- **Fix:** A peer client's socket holds about 32 KiB of unsent bytes, and a staged model has frames of that size. No timeout changed. A link that is too slow may now keep making progress, so a coordinator also declines a study once staging has taken 30 s and passed the publication deadline. The case publishes 6 of 6 rounds, and 9 of 9 at 20 Mbit/s.
- **Test:** `TestPeerClientBoundsTheBytesAheadOfAPing`, `TestLargeFramesDoNotHideTheProgressOfARequest` and `TestCoordinatorThatStagesPastTheDeadlineGivesUpTheStudy`. All fail without the fix. None uses a real slow link.
- **Cost:** More frames and writes for each model; the effect on fast links was not measured. The socket option is set only on Linux. At 800 kbit/s from one coordinator the ping still times out: all 14 rounds published, but the study changed its coordinator about once per round.
