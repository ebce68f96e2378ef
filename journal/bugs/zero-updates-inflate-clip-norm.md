# Updates of zeros inflate an adaptive clip norm

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** it grew from 1 to 21 in 30 versions, although no update was clipped. It now falls to 0.64.
- **Cause:** zeros counted as half clipped, so a lower target had no fixed point.
- **Fix:** aggregators shrink the indicator of one sign, so that zeros count as the target share. No norm grows, and devices are unchanged. Reporting zeros as unclipped would only have moved the bias to high targets.
- **Test:** `TestUpdatesOfZerosDoNotMoveTheAdaptedClipNorm`, which fails without the fix.
- **Cost:** the share's margin grows by 2 × max(target, 1 − target). While aggregators of both releases serve a round, zeros still count as half clipped.
- **The case's set-up:** A study with 18 of 30 updates of zeros now pauses itself. With 12, and the stricter limit of 1, one run ended at 0.53, and another paused at version 6: 60% useful updates are near the threshold of 50%. The tests above replace the case, as checked by another tester, a model.
