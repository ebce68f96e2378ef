# An aggregator with old bookings postponed devices by its own downtime

- **Status:** fixed
- **Found by:** a developer, a model, in the code. It was not shown on real processes.
- **Symptom:** In a simulation, an aggregator that had missed 90 rounds booked a patient 87 rounds ahead, in a rotation of four.
- **Cause:** It computed the level once per round, at first from its saved bookings. Against that level, current bookings and proofs were far ahead.
- **Fix:** It repeats the census when a booking shows that it has missed turns.
- **Test:** `TestAggregatorWithOldBookingsGivesNoDistantAppointment` fails without the fix.
- **Cost:** In that round, it reads all entries once for each such push, and once for each doubling of such check-ins.
