# Behind a TCP proxy, devices did not fail over from a stopped aggregator

- **Status:** fixed for one stopped aggregator, and open for two at once
- **Found by:** An independent tester, a model.
- **Symptom:** With the shipped nginx file, the four rounds after an aggregator's crash had 22, 25, 29 and 35 of 36 devices. They now have 36 each.
- **Cause:** The proxy accepts the connection and closes it. A device that offers a standby token took that for `not_due`, tried no other aggregator, and skipped up to three rounds.
- **Fix:** At its turn, a device repeats a declined first attempt at a second aggregator. After two declines it stops doing so until it has a new appointment, so a full link does not carry twice the declines.
- **Test:** `TestDeviceFailsOverFromAProxyThatClosesTheConnection`, `TestOnlyTheFirstDeclineAfterAnAppointmentIsConfirmed` and `test_only_the_first_declined_turn_is_repeated_at_a_second_aggregator`.
- **Cost:** On a full link, at most one more declined handshake, of 0.65 KB, per appointment.
- **Open:** A device whose first two attempts reach such proxies skips up to three rounds, as `TestKnownBugDeviceSkipsARoundBehindTwoProxiesOfStoppedAggregators` shows. A proxy hides the difference from a decline, so each further attempt would also be a declined handshake on a full link. That cost was not measured.
- **Not built:** An alert before the aggregator's reset would make a decline unambiguous. It costs three more packets for every decline, and declines can take [45% of a narrow link](../decisions/narrow-links.md).
