# Three tests fail intermittently

- **Status:** fixed
- **Found by:** CI.
- **Symptom:** "address already in use" for a reserved port; `TestIdleConnectionsOnTheMetricsPortAreBounded` timed out;
  `TestEveryMetricInTheAlertsAndTheManualExists` missed `fedfence_aggregator_device_handshakes_total`.
- **Cause:**
  1. `freeport` probed a port with a listener, of which a concurrently forked child held a copy until its exec.
     A pool that took over another pool's address held nothing itself, so the reservation ended with the first pool.
  2. The test allowed 5 s for 300 evictions, which take 4.2 to 5.0 s at the server's fixed rate. The promise is a bound on held connections.
  3. The goroutine that serves the device port registered its metrics, possibly after the aggregator was ready.
- **Fix:**
  1. The probe binds without listening, under `syscall.ForkLock`. Pools share a reservation through `SO_REUSEPORT`, and the test of `up`
     shares its ports before it stops the cluster. Test clusters no longer start a second time after that error.
  2. The test counts the server's accepted sockets, and sends its probe behind the idle connections. It still requires 300 evictions before the stall timeout.
     That count was 101 in 20 of 20 runs, against the documented 100: the pending queue held one connection too many, which is fixed too.
  3. `deviceapi.NewConfig` registers the metrics, before the metrics port opens. Every other metric was already registered by then.
  4. A full run beside other load showed two more of this kind. The client's `Example` built the binary within its timeout, and now builds it first.
     A benchmark's rounds starved, so the packages with long simulations now run at a lower priority. No limit, seed or workload changed.
- **Test:** `TestForkedChildrenHoldNoReservedPort`, `TestFixedAddressIsHandedOverUnlessItHasAListener` (20 runs each), and
  `TestIdleConnectionsOnTheMetricsPortAreBounded` (60 runs under the race detector, 20 at once).
- **Cost:** none.
