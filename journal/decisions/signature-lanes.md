# Ed25519 verification in vector lanes

The package was later removed, because no cryptographer had reviewed it and `verify` relied on it too.
`variants/signature-lanes.patch` restores it at `a924b0f`.

## Problem

Signature verification was the largest computation that is ours to choose: 21% of an aggregator's CPU time
on `peer_comparison.json` pooled, 6% on `reference.json` per-device, and 13% of the replicas' at their
highest write rate. The library's batch verification checks one random linear combination. It needs 64
signatures to reach its best cost, and one invalid signature doubles the cost of the whole batch.

## Choice

`internal/ed25519x8` runs eight independent verifications in the eight 52-bit lanes of AVX-512 IFMA. Only field
addition, subtraction and multiplication are assembly. A verification has about 3,450 multiplications of
50 instructions each; at two such instructions per cycle and 2.6 GHz that is a limit of 4 µs per signature.

`go test ./protocol -run '^$' -bench BatchMethods -cpu 1`, µs per signature, one run on a loaded 32-vCPU AMD EPYC guest:

| Signatures | Linear combination (curve25519-voi) | Lanes |
| --- | --- | --- |
| 2 | 53, as two single verifications | 63 |
| 8 | 38 | 15 |
| 64 | 35 | 15 |

A quieter run of `BenchmarkVerify` gave 9.2 µs. Fewer than three signatures still go to the library one by one.
With the batch reduced from 64 to 8, the aggregator's CPU time on `peer_comparison.json` pooled fell from 18.2 to 15.0 s,
side by side. The signed writes per second did not change beyond the noise (45,560 before; 43,033 and 47,653 after).

## Why this is safe to own

- It handles only public data, so timing does not matter.
- It can only accept. The library decides every lane that it does not accept, so a defect cannot refuse a valid signature.
- It applies the library's rule: the cofactored equation, canonical encodings, and no key of small order. The tests
  compare both on every single-bit corruption of a key and a signature, on 2,304 pairs of points with components of small
  order or non-canonical encodings, and the field operations with `math/big` at the limbs' bounds.

A second model [reviewed and fuzzed it](../measurements/design-review.md#second-review-the-hot-paths), but no cryptographer has.
Without IFMA its tests are skipped and the linear combination runs, as before.

## Not done

A separate squaring, signed digits and a wider table for the base point would together save an estimated quarter.
P-256 signatures have no batch form here, and cost 69 µs each.
