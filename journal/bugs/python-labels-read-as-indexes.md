# An evaluation reads the labels 1 and 2 as the classes named 2 and 3

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** With `--classes 1,2,3`, correct predictions had an accuracy of 0.
- **Cause:** Labels are indexes from 0. A device with only the labels 1 and 2 cannot tell them from names.
- **Fix:** `study evaluate` refuses a class whose name is the index of another. An error on devices would not reach the researcher, and would spend a private study's budget.
- **Test:** `TestClassNameMayNotBeTheIndexOfAnotherClass`.
- **Cost:** Such classes need other names.
