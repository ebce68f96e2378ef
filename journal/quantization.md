# int16 or int8 updates

## Problem

One byte per parameter would halve uploads and retained updates, but adds rounding noise.

## Options

- **int16** (default): the nearest multiple of `clip_norm / 32767`. [Small updates](tensor-kinds.md) later added random rounding and a scale.
- **int8**: each update has an integer step, and each value is at most 127 steps, rounded stochastically and so without bias.
  Devices sign and send the bytes, and aggregators hash and retain them. An AVX2 kernel widens them for the norm check and the sum, which stays exact.

The first draft of the variant widened on receipt, and then hashed and retained int16 values. That would have hidden most of the gain, so it was rewritten before it was measured.

## Results

The [method](variants/README.md#method) is shared. "Large model" is `large_model.json`, on 16 cores each. No run had a violation.

| Series | Type | Aggregators' CPU, s | Largest aggregator, MiB |
| --- | --- | --- | --- |
| Hot storm | **int16** | 18.7 / 20.1 / 17.8 | 148 / 150 / 146 |
| | int8 | 18.4 / 19.9 / 17.3 | 108 / 109 / 107 |
| Large storm | **int16** | 11.8 / 11.0 / 11.3 | 377 / 315 / 342 |
| | int8 | 9.8 / 9.4 / 10.4 | 273 / 301 / 285 |
| Large model | **int16** | 56.9 / 47.8 / 49.0 | 1,479 / 1,456 / 1,459 |
| | int8 | 45.8 / 41.2 / 42.5 | 840 / 861 / 883 |

F1 on the MIT-BIH test set after `fedfence demo --train-data ... --test-data ... --rounds 100 --seed N`, for seeds 1, 2 and 3. Classes F and Q are 0 in every run.

| Type | Class V | Class S | Class N |
| --- | --- | --- | --- |
| **int16** | 0.797 / 0.824 / 0.851 | 0.013 / 0.056 / 0.084 | 0.973 / 0.977 / 0.976 |
| int8 | 0.781 / 0.825 / 0.851 | 0.016 / 0.065 / 0.083 | 0.971 / 0.977 / 0.976 |

## Choice

int16. At the sizes of today's studies int8 saves 1 to 3% of the aggregators' CPU time even on pooled connections, and
it would make every client's rounding random. F1 does not separate the two: they differ by at most 0.016, and seeds by 0.07.

With a million parameters int8 is better: 8 to 20% less CPU time, up to 43% less memory, and half the upload. The float32 download, two thirds of the
bytes, is unchanged. It would suit an option per study, which does not exist. Its effect on the accuracy of so large a model was not measured.
