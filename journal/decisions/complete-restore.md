# A restore keeps the mandates if its log is complete

## The problem

Losing two of three disks ended the exchange in practice. With a million patients and 333 revocations a second, a backup of 31 s earlier lacked 10,608 records.
Every mandate was suspended, even if a survivor had every write. Yet the restore was not safe either: replaced keys were valid again, a suspended study published,
a version number got a second model, and budgets were spent twice.

## When a log is complete

| Option | Why not |
| --- | --- |
| The archive was attached at its end | A majority that loses the archive detaches it after 2 s, and the archive never gets that record. |
| A survivor saw no later position | A survivor that stopped with the ledger, or was cut off earlier, saw nothing either. |
| The operator says so | The operator cannot know whether the archive was behind. |

So all three are required. A witness had an answer within 2 s of the archive's last heartbeat, and then ran for 4 s without one: twice the time after which a cluster without its archive answers again.
An aggregator saves that each second, so its evidence against completeness survives a restart. It adds no silence after a restart, because it missed the time in between.
Ledger time can stop while writes commit, so it extends the last time that advanced by its monotonic clock.

These conditions have a hole, which was found on paper. They still hold after a successor has served, so a second restore of the same archive would revive every mandate that was revoked in the first.
A restore therefore records its successor in the archive, and survivors report the one that they know.

The first plan had a call that fences survivors. The root's statement of the successor already spreads between nodes, so that call was dropped.
The archive's fence is a separate signature that names no successor. It precedes the build, and an interrupted restore can then be repeated with another cluster ID.

A plain `restore BACKUP` used to contact no server, and people rehearsed with it. Without a confirmation it therefore still only rehearses.

## Other restores of the same history

A record only in the restored cluster's archive missed [a replaced successor's log](../bugs/replaced-successor-restores-as-complete.md), [a successor's successor](../bugs/restore-ignores-successor-of-successor.md),
and [a discarded cluster's fence](../bugs/discarded-successor-is-not-fenced.md). One rule replaced those cases: a log is complete only if no cluster outside its lineage can have served after it.

Archives form a graph. `successors/` links forward, and `predecessor-archives.json` in a restored cluster's directory links back. A restore follows all links, and counts every cluster outside the lineage against completeness,
unless that is discarded and its archive is reachable and empty. It fences those clusters, and records its result in every archive that it reached.

| Option | Why not |
| --- | --- |
| The links back in the new cluster's archive | That may be mounted only on the ledgers' machines, and belong to their user. |
| An unreachable predecessor's archive makes the log incomplete | Deleting a bucket of years ago would suspend every mandate at the next restore. It is a printed assumption instead. |

## Failing safe

**Version numbers.** The audit index, segments, model store, dashboard and `verify` all assume dense numbers.

| Option | Result |
| --- | --- |
| Jump the head | Every loop over versions needs a list of gaps. Not built. |
| Add an offset at the API | Records and receipts would have other numbers than users see. Not built. |
| Rollbacks to the head | Each stores a copy of the model: 288 a day for a paused study with rounds of 5 minutes. Not built. |
| Rollbacks to a model of no bytes, in one shared file | Chosen. |

A gap of 24 hours in three studies with rounds of 1 or 2 s took 38 s for three replicas, on a heavily loaded machine. Above 1,000,000 numbers, the command asks for `--max-gap`.
Skipped numbers do advance FedAdam's `decay_versions`.

**Budgets.** Charging only the restored patients misses those who enrolled in the gap, and enroll again under the same ID. So the charge is one number per study, which counts for everyone.
That costs much: a gap of 3 hours spends a default budget. Devices' count of each other's charges had needed four fixes and still had two bugs, and is deleted.
Deleting all of their accounting failed: the ledger cannot charge a study that was created in the gap, and a device spent its budget again once that was created under the same name.
So after an incomplete log, a device still keeps the amount by which its own count exceeds the ledger's.

**Keys.** Grants wait for each registrar whom the log or the old cluster directory knows. A patient whom a registrar enrolls after the restore cannot have a revived key, and does not wait.
Key authorizations do not wait either, because a patient with a recovery code needs one to revoke.

## Backups

A backup has the archive's format, and its writer cannot read it. A small unencrypted index tells the next run where to continue.
The earlier format remains as the directory in which a restore merges its sources, because its code for tails, snapshots and staged models was tested in every order of survivors.
The price is a further copy of the ledger during a restore. A cluster without a root key also still writes that format: otherwise the upgrade would stop its backups.

## Duration

One run with half of `commons.json`'s population, 2.6 million records, on a machine with a load average of about 70 on 32 cores, and without a storm:

| Step | Seconds |
| --- | --- |
| Merging an archive of 594 MB | 22 |
| Fence, replay, and two copies of the replica | 124 |
| From the start of the replicas to a revocation with the old `cluster.json` | 4 |

The replay is serial, so the whole population needs about twice that.

[`benchmarks/restore-storm`](../../benchmarks/restore-storm) destroys all three disks under load, restores, and checks the history. Its generators get no file of the successor.

| Run | Result |
| --- | --- |
| `smoke.json` for 45 s, on a loaded machine | The restore took 10.8 s. 37 regrants were refused, because the generator signs them for the lost cluster, and 3 cohorts were short. |
| 3,000 patients and 200 revocations | The restore took 10.1 s, and the first published round opened 10.6 s after the loss. No violation, and every write was acknowledged. |
| `restore_storm.json`: the 2 million patients of `commons.json`, 333 revocations a second, and an eighth of the cohorts. 8 cores of a virtual machine with [a starved host](../measurements/storm-runs.md) | The log was complete, and the restore ended 158 s after the loss. Setup had taken 331 s, and **the run hit its time limit before the checker**. |
| The same at `7ffabcde`, on 12 cores without steal time | The restore ended 57 s after the loss, and the first published round opened after 62 s. **No violation**, and all 22,900 revocations were acknowledged. The outage made it miss the workload's shares of rounds and updates, with 78% and 79%. |

So the whole population restores within 5 minutes. The cohorts of `commons.json` itself were not run.

## Independent test

The tester was a model that wrote none of the restore. It used real processes and the command line, and found:

- A wrong "complete" from [suspended survivors](../bugs/suspended-survivor-confirms-silence.md), and from [an archive that lacks its last write](../bugs/stale-archive-copy-is-complete.md).
- [Two successors with the same mandates](../bugs/two-restores-keep-the-mandates.md), and [a version number with two models](../bugs/second-restore-reuses-version-numbers.md).
- [An interrupted restore](../bugs/interrupted-restore-loses-its-settings.md) that had no archive, or that `--rehearse` published.

These held:

- Survivors that restarted after the ledger's end confirm nothing.
- Two complete restores in a row, with two sites, a preferred leader, and a fleet of 20 devices for a cohort of 5 that kept running. Six new versions took 6.5 s each time.
  Revocations of mandates and of a credential stayed, downloaded versions kept their models, and `verify` and `archive verify` passed.
- A witness's export beside the archive, and a witness that follows the complete restore with its old credential.
- A backup by each of the three releases' binaries, followed by a revocation and two versions. The mandate was suspended, and the head went from 4 to 16.

Two limits remain, and only the operator's confirmation covers them. With the archive and the aggregators cut off together, a restore refused while it could reach the ledger.
Once that was gone, it said "complete, provided that the lost replicas served nobody after" a time just before the lost revocation. The other limit is an archive that is rolled back in place by its last milliseconds.
A gateway as the only survivor of an idle ledger gave "not complete" for a complete log, because it learned the time only from commits.

## Later changes

- Replicas and gateways ask a majority twice a second while the archive is attached, with the aggregators' code, which fixed [that wrong answer](../bugs/gateway-alone-denies-complete-log.md).
- The archive has [the leader preference](../bugs/restore-loses-leader-preference.md).
- `restore` lists its three assumptions apart from its evidence, because [a rollback by unseen writes](../bugs/rolled-back-archive-is-complete.md) and [a stolen node directory](../bugs/stolen-node-directory-forges-archive.md) leave none.
