# Devices of 1f132b5 read `01882` under the criterion `dx = 1882`

- **Status:** open
- **Found by:** a model, while it fixed `previous-devices-read-other-code`.
- **Symptom:** such a device uses records that a current one excludes.
- **Cause:** it compares any two numbers by value.
- **Fix:** the terms have the integer in quotes if the study file has `COLUMN != ∅`, or a category with another spelling of that number (`TestIntegerIsQuotedInADeclaredColumnOfCodes`). For an undeclared column there is none but upgrading the device, because quotes would exclude all such devices from every new study with a criterion such as `smoker = 1`.
- **Test:** `test/knownbugs/previous_devices_read_padded_code.py` shows it, with the program of 1f132b5.
- **Cost:** none.
