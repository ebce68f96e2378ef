# On Python 3.10 and 3.11, the library leaks about 6 KB with every response

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** The resident memory grew by 6,400 bytes per call. At 10 responses a minute, that is about 90 MB a day.
- **Cause:** `Connection._read_response` reads `SSLSocket.session` for every response, and that getter leaks in those releases of CPython.
- **Test:** `test/knownbugs/python_leaks_memory_per_response.py`, an expected failure.
