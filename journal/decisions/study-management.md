# Changing a running study

A researcher could not change a round's duration, cohort, learning rates, clip norm or version limit, undo a bad version,
or stop a misbehaving device. A study that paid 1,000,000 USD per update was accepted. With every aggregator down, the
dashboard showed a green "Publishing". The options marked "no" below were rejected by reasoning, and not built.

## Where a round's configuration lives

| Option | Chosen | Why |
| --- | --- | --- |
| In the terms document | no | Every change of a learning rate would change the hash that patients sign, and reject grants in flight. |
| A copy in `Round` | no | About 20 readers of `Study.config` would each have to choose between two, and a round is stored three times. |
| `Study.config` stays the open round's, and an approval waits in `next_config` | yes | No aggregator code changes. `min_contributor_count` already worked this way. |

One reader outlives the round: a replica computes a large model from its sums later, and would have used the new clip norm.
So each version stores its configuration. The ledger also recomputes `max_scale_exponent`: with the exponent of a cohort of 10,
2²⁴ updates of weight 65,535 would sum to 2⁷⁰.

## The default budget

A default of cohort × compensation × version limit accepts any compensation, so it protects nobody. A required key breaks every
existing study file. A fixed 1,000,000 minor units refuses the absurd study, and lets the examples run. It is worth 10,000 USD but only
about 40 USD in VND, which errs on the safe side. Only an approval of more must name the budget, so a reviewer's program that does not
know of budgets cannot approve a large one.

Opening a round reserves 101% of the cohort. A smaller last round would use the budget fully, but shrinks a private study's cohort
below what its noise was checked for.

## Rollback

Sharing the source's file saves a copy, but with an object store that file is evicted by age while the rollback is the head.
Each replica therefore copies it, through the path that materializes derivations.

Three places assumed that every version is a `Publish`. Reading the code found two: the stubs of archived records, and the table of spent
budgets, of which version n stores chunk n mod 64. A rollback that stored nothing would have lost up to 64 versions of charges at the
next restart. The test found the third: the audit index took the empty manifest for corruption, and stopped the replica.

## Exclusion

The ledger excludes the patient's first mandate index, the pseudonym under which it keeps `spent`. A regrant is accepted and retired
at once, as one without budget is: refusing it would add a cause for which a consent write fails. The researcher's reason stays out of
the patient's audit, because it would be an unreviewed message to one chosen patient.

## Two older faults

A client may have several attempts of one call in flight. One attempt of "reinstate" was rejected, the study was then suspended, and the
other attempt ended the suspension. The ledger now stores the rejection of every researcher's and reviewer's command, as it did for grants.

Later pages of an audit showed the current `spent` and terms. Subtracting later contributions needs all of a patient's windows, and the
ledger keeps no history of a study's state. The page token now carries 19 bytes per study, only in an audit of more than one window.

## Cost

`go test ./internal/ledger/statemachine -run '^$' -bench Corrections -benchtime 20x`, on 2 cores:

| Patients in the study | Apply a rollback | Apply an exclusion of 1,000 | Count patients for the dashboard |
| --- | --- | --- | --- |
| 1,000 | 0.04 ms | 0.15 ms | 0.03 ms |
| 1,000,000 | 0.14 ms | 6.2 ms | 56 ms |

The count releases the table lock every 4,096 mandates, and a replica reuses it for 100 times its duration. Counters that apply
maintains would miss expiry, which has no record.

Whole commands, three runs each, against three local replicas on a loaded machine:

| Input | `study rollback` | `study exclude` | `study amend`, with approval | `study show` |
| --- | --- | --- | --- | --- |
| 340 parameters, 1 mandate | 33 to 42 ms | 39 to 44 ms | 49 to 60 ms | 33 to 37 ms |
| 16 million parameters, 1,000 mandates | 97 to 125 ms | 31 to 40 ms | 1.2 to 1.4 s | 33 to 41 ms |

## Independent test of the dashboard

A model that wrote none of the dashboard called its API on real processes, with `examples/paper` and 1,250 devices.
The privacy budget fell from 4 to 3 and 2 of 12 contributions with an evaluation and a fit. The results equalled the command line's, and a download had the SHA-256 of `model get`.
A running dashboard followed the restore of a complete log. After an incomplete one it showed the public diagnostics, because its credential was void.
A new one then had the restore's review comment and no privacy budget left, and [mishandled lost history](../bugs/lost-history-blocks-dashboard.md). Its version table still offers downloads of skipped numbers, which fail with the reason.
