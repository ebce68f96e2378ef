# The training of a built-in model ignored the end of the execution window

- **Status:** passes on this code
- **Found by:** An independent tester, a model.
- **Symptom:** On 1716145b, `device run --window 4s` was still training after 90 s.
- **Cause:** The trainer discarded its context. It now passes it to `TrainParameters`.
- **Test:** The case, and `TestCallsReturnOnceTheContextEnds` for the graph. The phone library uses the same trainer.
