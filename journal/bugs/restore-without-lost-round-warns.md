# A restore that lost no round warned of uncounted privacy

After a restore of an incomplete log, the portal said that the privacy used may be higher than shown. That holds only for
a restore below cluster version 4, which charged nothing. The page inferred the version from a non-zero `lost_charge`, and
that is zero when no round was open and the gap is shorter than a round. A browser test with rounds of 2 s met that case by chance.

Fixed: the page reads `resume_version`, which every such restore sets. Test: `TestRestoreThatLostNoRoundDoesNotWarnOfUncountedPrivacy`.
