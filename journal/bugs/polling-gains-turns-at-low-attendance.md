# A polling device gains turns if many devices are offline

- **Status:** fixed
- **Found by:** CI, as an intermittent violation of `appointments/lead` in `TestCheckAcceptsRealTraceAndDetectsAlterations`, with the [attempt for late devices](polling-gains-turns-among-late-devices.md) applied.
- **Symptom:** On an overloaded machine, a patient had a fifth turn while the fair number was 2.5. In the simulation, with a cohort of 10 and about 35 of 60 to 100 patients online, a polling device was up to 10.4 turns ahead after 60 rounds.
- **Cause:** Under CPU load, the workload's polls wait for its 16 concurrent calls, so most patients do not check in during a round. Its sessions do not wait. At such an attendance, the scheduler's margins say that a round may need every online patient, so it admitted any lead, in the order of arrival. [Traffic](../../docs/reference/traffic.md#turns) permits turns for those who are ahead only if the others cannot fill the rounds. The scheduler also gave them after rounds that had refused two cohorts of patients who were behind.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) invites more devices at a low attendance, and keeps its limit. The greatest simulated lead over the honest mean is 2.4, down from 4.9. The promise changed too: vacancy turns are exempt from the bound.
- **Earlier attempts, with bookings:** Partial. Up to an attendance of 0.75, a patient who is over one turn ahead is refused if the previous round was full, and two cohorts of patients with fewer turns checked in during it. The simulated lead is now at most 4.2, with 55% of the patients online. Requiring only one cohort and its square root lowered it further, and so did estimating the online patients from the attendance. Both left cohorts short in the random workloads, and after most devices had gone offline.
- **Test:** `TestPollingLeadIsLimitedAtLowAttendance`, whose bound is now 3 turns instead of 5.
- **Cost:** If over half of the remaining devices go offline at once, a refused patient may leave a vacancy empty for one round. The same 3 of 1,000 random workloads have a short round.

## A reverted exception to the rule

`d1df2fb8` made `appointments/lead` excuse a turn beyond the bound in a round in which most covered patients attempted no check-in, and in the next two, whose appointments follow from it.
Its reviewer, a model, showed that it masked this bug: with one core per run, 400 of 840 selections were exempt, one of them in a round that refused 16 patients who were behind.
The earlier rule is restored. A sound exception would apply only if fewer than a cohort of online patients are within the bound.

Both rules checked the same traces of that test's workload on real processes, with `79d1a165` applied. Each mutation had two runs of 30 s without overload.

| Scheduler | The rule | With the exception |
| --- | --- | --- |
| Before the fix, with about one core per run | 4 of 56 runs fail | 0 of 56 |
| After the fix, with the same load | 1 of 28 runs fails | 0 of 28 |
| Mutation: admit every check-in | 12 and 8 violations | 12 and 8 |
| Mutation: admit every device with an execution window | 5 and 11 violations | 5 and 11 |
| Mutation: `recordVisit` counts no turn for a tenth of the patients | No violation | No violation |
