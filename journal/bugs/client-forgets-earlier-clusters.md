# A client forgets the addresses and IDs of the clusters that it has left

- **Status:** fixed
- **Found by:** a model, from reading the code behind a tester's [discarded-restore-strands-clients](discarded-restore-strands-clients.md). Reproduced in tests of the libraries, not with real restores.
- **Symptom:** Two cases, in Go and Python.
  1. A restore moves the cluster to new addresses. A second restore never starts, and a third replaces it at the addresses of the first. A client that has followed the second never finds the third, and cannot revoke.
  2. Two restores of one cluster do not name each other, and a client follows the first and then the second. After its restart, or after the next statement, it no longer counts the first as part of the exchange.
     By the code, it then ignores the outbox entries that it made there, pending ones too.
- **Cause:** The trust file and the description in memory held only the latest statement. The fallback was the cluster file alone.
- **Fix:** The trust file keeps the last statement of each cluster, as further PEM blocks, which both libraries already read. While no replica answers, each search also asks up to 8 addresses of the earlier clusters, concurrently.
  `ApplyStatement` keeps the predecessors that a statement does not name, in their order.
- **What failed:** Inserting all unnamed predecessors at one index changed their order, on which a linked device's resent revocation depends.
- **Cost:** One statement on disk per restore. During an outage of a restored cluster, up to 8 more connection attempts per search, at intervals of 2 s to a minute.
- **Limit:** An address that a client learned only from a server list, and that no statement or cluster file has, is not searched by Python, or by Go after a restart.
- **Tests:** `TestClientLeavesADiscardedRestoreThroughAnEarlierAddress`, `TestClientRemembersARestoreThatNoLaterStatementNames`, and Python's `test_client_remembers_the_ids_and_addresses_of_the_clusters_that_it_has_left`.
