# The manual, followed from a release archive

The tester is a model that wrote none of the code or the manual. It followed the pages with the archive of a8a2cc39, and read product code only to fix the bug below.
Each step ran once, on cores that other work shared, so the latencies are no benchmark.

## Set-up

Five network namespaces were the machines, each with its own `/etc` and `/var/lib`: three sites, a fourth machine for backups and patients, and the workstation with a SeaweedFS bucket behind HTTPS.
A packet forwarder set round trips of 20, 30 and 50 ms between the sites, and 4 ms to the other two machines. It limited no rate.
systemd did not run: a script started each unit's `ExecStart` line as its `User`. A fleet of 150 devices trained a study without privacy, in rounds of 5 s.

## Results

| Page | Step | Result |
| --- | --- | --- |
| Deployment | Steps 1 to 4, the backup unit, and the three-site example | They work as written. `status` showed `the exchange continues` for each site. The page states the bandwidth, 200 Mbit/s by calculation, which this test did not measure. |
| | The leader's site is cut off for 38 s | Every revocation succeeded, one each 2 s, in at most 166 ms. These patients had no running device. Every round published, with 150 of 150 updates. The leader returned afterwards. |
| | The same site is cut off and killed while 30 contributors are revoked | All 30 succeeded, in at most 394 ms. Every round published and excluded the revoked updates, and none lost an update. |
| | Add an aggregator, a gateway and a replica, remove the last two, and replace a machine | They work. See the tester's error below. |
| Operators | `status`, `prefer-leader`, `safe-to-stop`, a rolling restart, backups, `archive verify` and a rehearsal | No call failed and no round was aborted in the restart. |
| | All ledger disks are deleted within 2 s of two revocations, and `restore --confirm-complete` runs | Both mandates stayed revoked, and the others continued. **Training resumed only after the first correction below.** The running fleet, the portal, the backup unit and a patient's command line followed without a new file. `verify --since` accepted an export from before the loss. |
| | A restore from a backup alone | `--confirm-complete` is refused. After `--confirm-incomplete`, a mandate whose revocation was lost is suspended, `patient reapply` repeats a lost closure, and grants work after `study reinstate`. |
| Changelog | Steps 5 and 6, and the rehearsal of step 7, on a cluster that 1716145b created, with two studies and its fleets running | Every round published with all 100 devices. A revoked mandate stayed revoked, both command lines revoke, and the earlier export verifies. Step 6 needed the second correction. Steps 1 to 4 were not needed. |
| Examples | `demo` on MIT-BIH | 0 violations in 71 versions, and a class V F1 of 0.859 at version 35. `up --sites` and `fleet --data` also work. |
| Registrars, reviewers | The commands that need no browser | They work as written, but for the bug below. |

## Corrections

1. **Recovery** said to install the restored node directories as in the deployment guide. On a surviving machine, that `mv` puts the new aggregator's directory inside the old one, and nothing restarts the aggregator.
   All three stayed `silent` and no round opened, while `status` exited with 0, because its exit status ignores aggregators. The page now stops them and moves the old directories first, which a second restore confirmed.
2. **The log archive** said to copy `archive.json` and `archive-key.pem`. Copied as root, they are unreadable for the service, and the replica exits at its restart. The page now has the `install` command, and the pages of the root key and the object store name the owner.
3. No page said how to train on MIT-BIH, that a bucket needs HTTPS, or how to remove a replica. They do now. The repository has no converter for the database's files.
4. One product bug: [`patient reapply` listed its own caller](../bugs/reapply-lists-its-own-caller.md).

## The tester's error

Its script overlooked that `member remove` asks for a confirmation. It stopped the fourth replica, which was still a member, and then emptied another one's disk, although `status` exited with 1.
Two of four voters are no majority, so calls failed for about three minutes, and `status` showed why. Training resumed once the fourth replica ran again, and the empty one rejoined once the fourth was removed.

## Not followed

systemd's sandbox and timer, Prometheus and its alerts, moving servers, the proxy, the witness, and the portal's page with `device link` and `device run`.
Built in a linked Git worktree, the archive has the version `(devel)`. Built in a clone, it has the tag.
