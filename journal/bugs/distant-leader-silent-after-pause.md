# A paused leader once did not rejoin

- **Status:** not reproduced
- **Found by:** a tester (a model), on 75b0287, with a round trip of 0.6 s on all links and an overloaded host.
- **Symptom:** After SIGCONT the replica logged nothing, and had not rejoined after 150 s. The other two elected a leader.
- **Cause:** Unknown. The process's state was not recorded.
- **Fix:** None.
- **Test:** It did not recur in 51 further pauses.
- **Cost:** None.
