# Vector kernels for the sum and the norm

## Problem

An aggregator reads every update twice: for the norm bound, and to add it to the int64 sum. In
portable Go that took 15 µs per 10,000 parameters, and 2 ms for a model of 1 million.

## Limits

- `AddUpdate` loads 2 bytes, and loads and stores 8, per value. One 256-bit store per cycle gives 4 values
  per cycle, as long as the sum is in the L1 or L2 cache. The sum of a 1M-parameter model has 8 MB.
- `CheckNorm` needs 5 vector operations per 16 values, so about 8 values per cycle.

## Measurements

`go test ./internal/tensor -run '^$' -bench Kernels -count 3 -benchtime 300ms`, with unaligned
payloads, on an AMD EPYC virtual machine under other load. Ranges of three runs, in µs:

| Parameters | `AddUpdate`, portable | `AddUpdate`, AVX2 | `CheckNorm`, portable | `CheckNorm`, AVX2 |
|---|---|---|---|---|
| 10,000 | 11.6-12.3 | 1.44-1.50 | 3.5-3.6 | 0.55-0.56 |
| 100,000 | 106-133 | 14.9-18.3 | 33-36 | 5.0-5.5 |
| 1,000,000 | 1,275-1,773 | 229-427 | 321-356 | 47-59 |

`AddUpdate` gains about 8 times while the sum is cached, and about 5 times at 1M parameters. `CheckNorm`
gains 6 times. Together they take 2 µs for 10,000 parameters, far below the cost of one signature
check, so the work stopped here.

## Choices

- **`VPMULDQ` into int64 lanes.** It is exact for any int32 weight, negative ones included, so one
  kernel adds and subtracts. Larger weights take the portable code.
- **`VPMADDWD`, zero-extended.** The instruction returns `a*a + b*b` in 32 bits. For
  `a = b = -32768` that is 2^31, which sign extension turns negative: a device could cancel the rest
  of its norm with such pairs. As a uint32 the value is exact. `TestCheckNormAtBound` pins this.
- **At most 65,536 values per call**, because the runtime cannot preempt assembly.
- Not tried: AVX-512, NEON (arm64 runs the portable code), and int32 partial sums. Fusing the two
  passes would need an undo, because an update must pass every check before it changes the sum.

## Quantization

Rounding to nearest can lift a clipped update above the bound: 1M equal values at the clip norm are
32.767 steps each, and round to 33. `QuantizeDelta` therefore measures the rounded norm, and shrinks the
scale by the excess plus a margin that doubles on each retry. Truncating toward zero would need no
retry, but biases every coordinate by half a step.
