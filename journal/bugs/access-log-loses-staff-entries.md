# A power failure lost the last second of the access log

- **Status:** fixed
- **Found by:** a review by a model, from the code.
- **Symptom:** Staff got data before the entry of their read was durable.
- **Cause:** The log was synced once a second.
- **Fix:** A read by staff waits for an fsync that concurrent reads share, and is refused if that fails. It first waited at most 250 ms, which was [a bug of its own](read-precedes-access-log-sync.md). Patients' own reads never wait.
  The review also found that staff can displace their role's entries. No fix exists: a bounded disk must either delete entries or refuse reads, and refusing would let one person stop every audit of that role. A log per person would still let that person displace their own entries. `access-log` reports the deletion.
- **Test:** `TestStaffReadIsRefusedIfItsEntryCannotBeSynced` failed without the fix.
- **Cost:** Up to one fsync for each logged read by staff.
