# Refused devices with execution windows stall training

- **Status:** fixed
- **Found by:** a developer, a model, in a simulation of [short cohorts](windowed-devices-shorten-cohorts.md), and confirmed with the Go client on real processes.
- **Symptom:** Of 240 devices, 105 ran in windows of 2 s with a mean sleep of 1 s. The cohort was 20, in rounds of 2 s, with no fault. In one of two runs, rounds 22 to 36, the last, selected nobody. The other run had two aborted rounds. Release 1f132b5 filled every cohort in one run.
- **Cause:** The forecast counted each unscheduled check-in as supply for the next round, even if it was refused. Once the devices with windows were ahead of the level, they were refused, and still reserved every vacancy. The always-on devices were refused because of that reservation, so the level stopped rising.
- **Fix:** Unless the round is full, a refused check-in counts as supply only if its patient is within `maxLead`, and only up to half of a cohort. Four runs then filled 98.8 to 99.2% of their cohorts, with no aborted round. The short rounds [remain open](windowed-devices-shorten-cohorts.md).
- **Test:** `TestRefusedWindowedDevicesDoNotStallTraining` fails without the fix, with mean cohorts of 5% and 72% in two of its workloads.
- **Cost:** In 12 simulated runs of the patterns of `phones.json`, a pattern's fair share fell by at most 0.04, and the lowest stayed 0.89. Of 60 simulated workloads with windows and lag, 39 had larger mean cohorts, and 11 had smaller ones, by at most 0.03% of a cohort. The same three of 2,000 random workloads have a short round.
