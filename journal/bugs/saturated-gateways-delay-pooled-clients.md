# Pooled clients can collapse at saturated gateways

- **Status:** open
- **Found by:** measurements of the developers, who are models.
- **Symptom:** Their p99 rose to 22 to 51 s.
- **Cause:** Unknown.
- **Fix:** None. No reproduction was attempted.
- **Test:** None.
- **Cost:** None.
