# One researcher's slow bodies blocked all others' commands

- **Status:** fixed
- **Found by:** a review of the code by a model.
- **Symptom:** One incomplete `CreateStudy` body of the largest size filled the memory of all researchers' commands.
- **Cause:** The budget had no share per caller.
- **Fix:** Each holder of a credential has a budget of the lane's size, for requests and responses, and the role has twice that.
- **Test:** `TestSlowBodiesOfOneResearcherDelayNoOther` and `TestUnsentResponsesOfOneResearcherLeaveMemoryForOthers`.
  Both fail without the share of each holder. `TestKnownBugSlowBodiesOfTwoResearchersBlockAThird` shows what remains.
- **Cost:** The memory bound of each staff role doubles. Two holders together can still fill it.
