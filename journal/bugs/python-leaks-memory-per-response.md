# On Python 3.10 and 3.11, the library leaked about 6 KB with every response

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** The resident memory grew by 6,400 bytes per call. At 10 responses a minute, that is about 90 MB a day.
- **Cause:** `Connection._read_response` read `SSLSocket.session` for every response, and that getter leaks before CPython 3.12.7 (gh-116810).
- **Fix:** On those releases the library does not read it, and so resumes no TLS session.
- **Test:** `test_responses_leak_no_memory`.
- **Cost:** There, every connection has a full handshake, of about 3 KB.
- **Not built:** One read per connection still leaks with every ledger call. Keeping the first ticket would let an observer link a device's connections.
