# Repeated outages kept shrinking a cohort, without a probe

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** 40 devices trained for most of a round. Outages hit both early probes, and then every seventh round. The cohort was 23 in round 15 and 15 in round 34, although every other round delivered all updates.
- **Cause:** Each overloaded round reduced the limit by a fifth, and restarted the count of 16 rounds to the next probe. With late updates, the limit grows by only 2% per round.
- **Fix:** The count includes every limited round since the last probe. From the 16th on, a round without overload starts a probe.
- **Test:** `TestRepeatedOutagesDoNotPostponeTheProbe` fails without the fix.
- **Cost:** A saturated link gets more probes, and each loses its round. The four simulated links of `TestCohortShrinksToASaturatedLinkAndRecovers` publish 172 to 175 of 200 rounds, instead of 178 to 185.
