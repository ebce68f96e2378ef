# Signed terms and the privacy budget

## Problem

At 116244a a grant signed a purpose, field names and a price. A researcher could change the description, or map a field to
every column, and keep all mandates. Reverting an amendment revived mandates whose patients had been told that they no longer
contribute. Nothing bounded how often a patient contributed. The fix has to run inside the fence, which checks 42,000 mandates
per version in the largest study of `workloads/commons.json` while revocations wait.

## Which mandates cover amended terms

Only the last option was built.

| Option | State | Fault |
| --- | --- | --- |
| Compare each mandate's signed document with the round's | A version per mandate, and every old document at each aggregator | A revert revives coverage. The editorial mark is in no document. |
| End all mandates at a widening amendment | None | One record would list 300,000 mandates, and the open round would lose its contributors |
| **Accept only grants of the current terms, and give the terms the position of the last approval that needed new signatures** | One integer per version of the terms | Narrowing and then reverting needs new signatures, although the patient once signed those terms |

The fence already compared a grant's position with the open position, so the rule adds one comparison. Mandate rows, the consent
stream and the aggregators' views did not change, and grants of format 1 need no migration: their studies have position 0.

Grant format 2 still carries a scope. It repeats the document, but released aggregators read it, and a patient can still sign a narrower one.
Such a mandate would begin to cover after a narrowing amendment, so the approval retires it.

## Storing what patients have spent

`spent` is a dense array per study, indexed by the patient's first mandate index. That index is derived from the history when the
ledger opens. Together they take 12 bytes per mandate, or 4 without privacy.

`go test ./internal/ledger -run xx -bench Publish -benchtime 500x` applies a round of 42,000 contributors out of 300,000, and then opens
the ledger. The variants differ only in `spentStorePeriod`. Three alternating runs, on 12 cores of an AMD EPYC whose other cores were busy.
The times include drawing the manifest.

| Stored with each version | ms per round | ms to open, after 500 versions |
| --- | --- | --- |
| No privacy | 2.6, 3.5, 2.8 | 320, 373, 357 |
| The whole array | 8.3, 8.8, 7.6 | 324, 523, 360 |
| Nearly nothing; opening adds up every manifest | 5.4, 5.4, 4.6 | 518, 559, 590 |
| **One 64th of the array, in turn; opening adds the last 64 manifests** | 4.8, 5.1, 4.7 | 485, 468, 440 |

The chosen layout costs no more than storing nothing, and its work at opening does not grow with the study's age. The budget adds 38 to 53 ns per
contributor on each replica. With three replicas that is 0.01% of the 1,260 µs that an update cost at 116244a.

A mandate with no budget left is **retired**: its row is deleted, and aggregators receive it as ended, so they need no amounts. The fence checks
the amounts all the same. The worst case is an approval that lowers the budget below what all 300,000 patients have spent. It took 45, 54 and 67 ms
(`-bench Retirement`), during which no other record is applied.

## What the tests found

The naive replay of the property test got its own rules for review, amendments and budgets. `TestNoHistoryExceedsASignedBudget` and
`TestUpgradedLedgerAgreesWithNaiveReplay` each passed 3,000 histories; 1,932 budgets were exhausted at the end of the first test's. Each of 18
mutations, such as a regrant that resets `spent` or a suspension that leaves the round open, made a test fail. At cluster version 1, 300 random
histories gave the same 96,446 rows, records and Merkle hashes included, as the ledger of 116244a.

Four faults of the first implementation:

- Revoking an owner's certificate stopped rounds already at cluster version 1, where released replicas go on. The replicas would have diverged.
- A later page of an audit took coverage from the current tables, and so could contradict the first page.
- The ledger accepted a budget of ε = 1,251 as private, because only the study file enforced the limit of 100. A review found this one.
- The [promise check](../measurements/promise-check.md) saw one attempt of a grant rejected during a suspension, and another commit after the reinstatement, when the
  client had already discarded it. Accepting grants during a suspension would leave the same fault for reverted terms. The ledger now stores the
  write ID of such a grant and repeats the rejection. Only a patient who has such a row costs a read per grant.

## Known gap

A restore forgets the charges of versions after the backup. The devices' own counts bound those.
