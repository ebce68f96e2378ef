# Leads about the operator's commands

Models had suspected these in 1716145b, and had not tried them.

| Lead | How it was tried | Result |
| --- | --- | --- |
| A stall of a few seconds ends a member's removal | A remaining voter was cut off until 2 s after the command's start | Repeated, and [fixed](../bugs/stall-fails-removal.md). |
| A stall makes a rotation report healthy nodes as pending | Read: the deadline was on the wall clock. Not run on processes | [Fixed](../bugs/stall-fails-removal.md), with a test on a simulated clock. |
| A retried `RemoveMember` answers "not a member" | Read | Already fixed: `planRemoval` accepts a non-member. Only a new `member remove` says so, which catches a mistyped name. |
| `patient reapply` does not record its own changes | Read, with its test | [Already fixed](../bugs/reapplied-changes-are-not-logged.md). |
| `backup verify` accepts a backup that `restore` refuses | Read, with its test | [Already fixed](../bugs/backup-succeeds-with-corrupt-files.md): it replays the records. An encrypted backup needs `--root` for that, and the command says so. |
| The staff's commands store no server list | `study list` after all replicas had moved in turn | Repeated, and [fixed](../bugs/patient-commands-forget-server-list.md). |
| `restore` fences a stopped earlier result only at a source's location | Two restores of one log, the first with another `--archive` | Repeated, and [fixed](../bugs/replaced-successor-is-not-fenced.md) for the archive that its restore chose. |
