# Separate machines miss the p99 limits if their hosts withhold CPU time

- **Status:** open
- **Found by:** a model, in [the benchmarks at scale](../../docs/performance.md#scale).
- **Symptom:** The revocation p99 exceeded 50 ms, and the publish p99 often 1 s. After a leader's crash on three 4-core servers, a write took 8 s.
- **Test:** None. Only a benchmark at full size, on such machines, shows it.
