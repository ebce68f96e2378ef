# A check-in spends both of its timeouts on tickets

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** Behind a firewall that silently drops `psk_ke` handshakes, a device with tickets of two aggregators never reached crypto/tls in that check-in, and so would miss its appointment.
- **Cause:** The fallback applied only within one attempt. After a timeout, the next attempt used the other aggregator's ticket.
- **Fix:** After a failed `psk_ke` connection, a device uses no ticket until a crypto/tls handshake has succeeded.
- **Test:** `TestCheckInUsesNoTicketAfterOneGotNoAnswer`.
- **Cost:** Such a network still delays each connection that begins with a ticket by one timeout.
