# The search for further local gains

## Problem

After the changes to [uploads](../decisions/update-path.md), [connections](../decisions/device-path.md) and [replicas](../decisions/replica-loop.md), `million_parameters.json` and `reference.json` were below their goals.
A model profiled both again for a local change that gains 2% of the servers' CPU time and weakens no promise. **It found none, and the product is unchanged.**

## Method

All processes shared four vCPUs of an AMD EPYC guest with a load average of 75 to 200. In the first half hour the host took about half of the guest's time.
Two short runs with the same work differed by 40%, so the figures are rows of `perf` profiles, or come from variants that ran side by side. The build is `d3dc7bb0`.
Wakeups and timers are likely to cost less on an idle host.

## Where the time goes

`million_parameters.json`, one full run without a violation, in percent of all servers' CPU time:

| Work | Share | Why it stays |
| --- | --- | --- |
| Replicas | 20 | An idle cluster's replicas use as much. Each has 300 to 390 thread wakeups a second, from ticks, heartbeats, probes and pings, whose intervals determine the failover time |
| Socket calls for uploads, downloads and mirrors | 22, roughly | Copies, the clearing of pages, and wakeups of the peer |
| AES-GCM | 18 | Each uploaded byte passes it three times |
| Aggregators' scheduler and monitor thread | 6 | |
| First touch of retained memory | 6 | The peak of 4.9 GiB is twice 2,000 payloads, and about 300 MiB more per aggregator. Rounds do not overlap in it |
| Copies in the aggregators | 4 | Half is the copy before a record is sealed |
| Norm and sum | 4 | |
| Noise | 1.4 | A seed must give the same values in every release, which excludes another algorithm |

An update over crypto/tls cost no more than one over `tlspsk`, by their shares of the profile and an assumed two first contacts in five. Moving first contacts to the other record layer would thus gain nothing here.

`reference.json --scale 0.2` had no violation, and missed the revocation p99. Apart from TLS handshakes, signatures, socket calls, log syncs and the scheduler, no row reached 2% of all servers' time.
Allocation is 8% of the aggregators' time, and stack growth 1.2%. A profile of 1716145b on that workload showed no new cost other than mirrors and `psk_ke`, and 10% more calls to the replicas.

**Device status costs 0.7 to 0.9% of that run.** The handler, the commit and apply took 0.45 of 124 CPU seconds. The rest is an estimate of 0.6 ms for each connection,
of which there are between 600, one for each grant, and 1,008, the increase of devices' ledger calls over 1716145b. Reusing the connection of the preceding read would save at most 0.5%.

## Attempts

A small program sent payloads of 1 MB between two processes, with the records and socket options of a mirror stream. All variants ran at once, with 400 payloads each.
The figures are changes of the CPU time of both ends, one for each series. Equal variants differed by up to 11%, and usually by 1 to 7%.

| Variant | Change, % |
| --- | --- |
| One system call for the payload (`variants/whole-mirror-batch.patch`) | -11, -7, -7, -13, -2 |
| The whole payload sealed first, and then sent in calls of 128 KiB, or of 256 KiB | +4, +2, +7; +3, -3, +6 |
| Chunks of 256 KiB | -4, -5 |
| A limit of 2 MiB for unsent bytes | -2, +4 |
| Reno | -2, -6 |
| `SO_RCVLOWAT` of 256 KiB at the mirror | +6, -1 |
| Moving a partial record to the buffer's start before each read | -2, -1 |
| Also a read buffer of 260 KiB | +13, +2 |

Three runs of 27 s then had a million parameters and cohorts of 400. Each aggregator had another variant, and the assignment rotated. A row is relative to the same process's time in AES-GCM.

| Variant | Row | Before | After | Gain for all servers |
| --- | --- | --- | --- | --- |
| One system call for the payload | Sending copies | 0.58, 0.58, 0.53 | 0.50, 0.46, 0.49 | 1.4%, and an estimated 0.5% at the mirror |
| Reads of 256 KiB from devices | Receiving uploads | 0.53, 0.51, 0.50 | 0.43, 0.45, 0.52 | 0.9% |
| An output buffer of 1 MiB | Sending downloads | 0.27, 0.30, 0.26 | 0.26, 0.25, 0.31 | None |

**The single call is not used.** A chunk is also the unit of progress, so a fast link that drops below 21 Mbit/s would exceed the silence timeout, where now it must drop below 2.6. Each open batch would also hold a buffer of its size.
Larger reads would quadruple the buffer of every stalled upload.

A poll interval of 30 ms at low load showed no gain in one run. A first touch with huge pages took 1.7 to 2.4 ms per MB against 0.46 to 0.61, in four alternating pairs.
The guest reports free blocks of 2 MiB to its host, which is the likely cause, so a machine without that mechanism may gain from them.

## Failed runs

Three runs exceeded the four vCPUs, with generators that lagged by 4 to 29 s: `reference.json` cut to 65 s at scale 0.3, `variants/replica-reference.json`, and 1716145b at scale 0.2 under `perf`.
They had 57, 53 and 13 violations. The ten that each summary lists were all short cohorts, and the others were not read. Several other runs missed an expectation without a violation.
