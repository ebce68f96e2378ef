# Leads about the operator's commands

Models had suspected these in 1716145b, and had not tried them.

| Lead | How it was tried | Result |
| --- | --- | --- |
| A stall of a few seconds ends a member's removal | A remaining voter was cut off until 2 s after the command's start | Repeated, and [fixed](../bugs/stall-fails-removal.md). |
| A stall makes a rotation report healthy nodes as pending | Read: the deadline was on the wall clock. Not run on processes | [Fixed](../bugs/stall-fails-removal.md), with a test on a simulated clock. |
| A retried `RemoveMember` answers "not a member" | Read, and later run | First misread as fixed: `planRemoval` accepts a non-member, but `Replica.RemoveMember` refuses it earlier. The commands now [accept that refusal](../bugs/node-revoke-retries-non-member.md). |
| `patient reapply` does not record its own changes | Read, with its test | [Already fixed](../bugs/reapplied-changes-are-not-logged.md). |
| `backup verify` accepts a backup that `restore` refuses | Read, with its test | [Already fixed](../bugs/backup-succeeds-with-corrupt-files.md): it replays the records. An encrypted backup needs `--root` for that, and the command says so. |
| The staff's commands store no server list | `study list` after all replicas had moved in turn | Repeated, and [fixed](../bugs/patient-commands-forget-server-list.md), at first only with a credential, and then [without one](../bugs/public-commands-ignore-stored-servers.md). |
| `restore` fences a stopped earlier result only at a source's location | Two restores of one log, the first with another `--archive` | Repeated, and [fixed](../bugs/replaced-successor-is-not-fenced.md) for the archive that its restore chose. That fix let [a full bucket block the restore](../bugs/successor-bucket-blocks-restore.md), which is fixed too. |
