# With few devices and a large model, a saturated link is never detected, and the study never publishes

- **Status:** open
- **Found by:** an independent tester, a model.
- **Symptom:** with downloads of twice the link's capacity, none of the last 6 of 12 rounds published. A later tester, also a model, saw the same with uploads: at three times the inbound capacity, 9% of the devices finished.
- **Cause:** only handshakes measure congestion, and there are too few. All downloads share the link, so all are late.
- **Fix:** one was built and undone: 720cd69 and 844e871 refused devices while pending downloads needed over two thirds of the round's remaining time. That published in most runs, but in only 3 of 6 rounds on a loaded machine, and never at three times the capacity with `min_contributors: 20`. It also took devices' own slow links for the shared one: a tester, a model, saw another study fall from 100 to 18 devices on an idle link. A fix must tell the two apart, and keep three times `min_contributors` where the link carries them.
- **Test:** `test/knownbugs/saturated_link_undetected_with_large_model.py` shows it.
- **Cost:** none.
