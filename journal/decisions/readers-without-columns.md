# Readers without columns

## Problem

`ReadField`, `read_field` and a wrapped Flower client receive no columns, so they keep reading one that an amendment has removed. Devices stored every signed column to detect that.
Six bugs came from that file, and an upgraded device still lacked it.

## Options

| Option | Result |
| --- | --- |
| Delete those readers | A wrapped client cannot be given columns, and every documented program would break. |
| Permit them only for a field that is one column of its own name | It breaks unamended studies, and misses `dose: [dose, unit]` narrowed to `dose: [dose]`. |
| Permit them only under the first terms | A higher compensation would stop all such devices. |
| **Permit them unless any earlier terms list a column that the round's lack** | No stored state. One `ListTerms` per process and amendment, and none in an unamended study. |

A wrapped client can now declare its columns, which needs no call. These options were compared by reasoning, not measured.

If a restore loses an amendment that added a column, the ledger no longer lists it, and an app that already reads it is not stopped. The stored file did cover that.
