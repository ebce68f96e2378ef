# Stated limits of the servers

Release 1f132b5 stated these limits, which are narrower than the requirements. Others concern [clients](stated-limits-clients.md) and [consent writes](stated-limits-traffic.md).
The verdicts are arguments, not measurements.

| Limit | Verdict |
| --- | --- |
| Servers and registrars are trusted not to lie, and whoever first uses a code becomes the patient. | Outside the fault model, which has crashes, partitions and stale views. Before enrollment, the code is the patient's only proof of identity. |
| Ledger time follows a majority of equally wrong clocks. | Outside the fault model: a majority is faulty. Its replicas exchange the same messages as replicas with right clocks at another time. Without any clock majority, expiry is unknown, and P4 forbids a guess. |
| With `beta1` above 0, a published update keeps moving later versions. | The momentum is part of a version that was published under consent, and revocation does not erase past versions. No later version reads the update again. Removing one patient's part would require keeping each update after its round. The default is 0. |
| Cohorts shrink beyond capacity and after failures. | No fix exists beyond capacity. Below it these are open bugs: [after restarts](../bugs/short-cohorts-after-graceful-restarts.md) and [in some workloads](../bugs/short-cohorts-in-random-workloads.md). |
| A write is lost if one holder returns from a volume snapshot while the other is down. | Two of three replicas are faulty. The two that run have the state of a majority that never saw the write, which P4 requires to serve. |
| A single replica has no redundancy, and evidence of a rollback makes a majority wait. | One of one is no minority. A replica that may have forgotten an acknowledgement is faulty, so counting it could lose a write. |
