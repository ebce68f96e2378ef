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

Small models keep int16: there int8 saves 1 to 3% of the aggregators' CPU time.

## Blocks with a step

From 65,536 parameters on, where a device's bytes cost more than its connections, the library sends fewer bits. Four things differ from the variant above:

- **One step per block, not per update.** A single large bias would otherwise coarsen every value. With 8 bits and 128 values the rounding variance is below 1% of a block's squared norm.
- **The blocks encode the int16 payload**, and any bytes decode. The norm bound and the sum see the decoded values, so privacy and P6 need no new argument, and a plain payload stays valid.
- **4 bits in a private study.** Its noise has a scale of over 200,000 steps by default, and the rounding error of a dense update a few. Rounding does take up norm, so a clipped update shrinks
  slightly, and more if its blocks have outliers. The benchmark's seeded values for such models are now at most 7, so that the checker can regenerate them.
- **F16 downloads**, for large weight tensors whose range fits. The version stays float32, as in mixed-precision training. Devices already got no optimizer state.

`variants/transfer-accuracy.patch` trains the built-in perceptron on MIT-BIH with the arithmetic of devices and servers, without a cluster or a clipping indicator. The figures are for three seeds.
Its private runs have 8 bits at `a034e76`, and 4 bits since `9d7266e`.

| Study | Transfers | Accuracy, % | F1 of class V | F1 of class S |
| --- | --- | --- | --- | --- |
| 999,959 parameters, no privacy, 60 rounds of 20 devices | Exact | 92.4 / 88.6 / 89.9 | 0.701 / 0.632 / 0.654 | 0.302 / 0.188 / 0.257 |
| | **F16, 8 bits** | 92.3 / 87.8 / 90.2 | 0.700 / 0.618 / 0.654 | 0.288 / 0.188 / 0.252 |
| 66,070 parameters, ε = 4, 20 rounds of 1,000 devices | Exact | 92.7 / 92.6 / 92.5 | 0.735 / 0.726 / 0.726 | 0.173 / 0.201 / 0.191 |
| | F16, 8 bits | 92.7 / 92.6 / 92.5 | 0.735 / 0.726 / 0.726 | 0.173 / 0.201 / 0.191 |
| | **F16, 4 bits** | 92.7 / 92.6 / 92.5 | 0.735 / 0.725 / 0.727 | 0.170 / 0.202 / 0.189 |

A private model of a million parameters was not trained. [Large models](large-models.md#fewer-bytes) has the gain in CPU time.
