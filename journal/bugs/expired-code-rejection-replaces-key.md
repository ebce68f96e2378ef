# A resent redemption gets a final "code expired", although it has replaced the key

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With commits of 2 s, a replacement code was redeemed 0.7 s before its expiry, and sent again to another replica. That answered with a final error, while the first attempt had replaced the key and ended the mandates.
- **Cause:** On 1716145b, `registerKey` rejected the code without reading the key generation again, while the first attempt committed. The case still fails after [the fix of a related race](enrollment-code-outlasts-expiry-or-secret.md), and was not traced again.
- **Test:** None yet.
