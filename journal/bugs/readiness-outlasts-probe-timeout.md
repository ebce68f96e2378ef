# `/readyz` answered only after a probe's timeout

- **Status:** fixed
- **Found by:** A rerun of the case of [a replica that cannot send](replica-that-cannot-send-never-answers-writes.md), whose probe waits 5 s.
- **Symptom:** That probe timed out in 3 of 4 runs at `8496565a`, and in 1 of 11 at `85f26b99`.
- **Cause:** A follower that still hears its leader waited 5 s for a majority before it answered 503.
- **Fix:** It waits 4 s.
- **Test:** Only the case, which then passed 5 of 6 runs. No bound on that answer is promised.
  In the sixth, the cluster did not form within 60 s, before the trigger, and its logs were not kept. The script releases its ports before the servers bind them, which is a suspect. That set-up alone then passed 240 of 240 times.
