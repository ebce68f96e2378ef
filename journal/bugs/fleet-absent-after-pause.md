# A fleet got no turn after a pause

- **Status:** not reproduced
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A fleet of 900 devices was stopped for eight rounds, beside 150 polling devices and a cohort of 100. In 2 of 14 runs at `fe3f7fa9`, it got no turn in the 15 to 25 later rounds. In one of them the pollers then stopped, and four rounds selected nobody. `85f26b99` had none in 6 runs.
- **Cause:** Unknown. The fleet had exited or hung, or its devices were refused or held distant appointments. Its log was not kept, and six further runs with a log passed. The [fix for pollers](pollers-keep-every-turn.md) is a suspect.
