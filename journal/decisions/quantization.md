# int16 or int8 updates

## Problem

One byte per parameter would halve uploads and retained updates, but adds rounding noise.

## Options

- **int16** (default): the nearest multiple of `clip_norm / 32767`. [Small updates](tensor-kinds.md) later added random rounding and a scale.
- **int8**: each update has an integer step, and each value is at most 127 steps, rounded stochastically and so without bias.
  Devices sign and send the bytes, and aggregators hash and retain them. An AVX2 kernel widens them for the norm check and the sum, which stays exact.

The first draft of the variant widened on receipt, and then hashed and retained int16 values. That would have hidden most of the gain, so it was rewritten before it was measured.

## Results

The [method](../variants/README.md#method) is shared. "Large model" is `large_model.json`, on 16 cores each. No run had a violation.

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

## Every size, without shrinking

Models and updates were about 800 Mbit/s at the Commons' load, and a clipped 4-bit update shrank although it was called unbiased.

**No rounding is both unbiased and bounded at the bound.** The mean of different vectors in a ball lies inside it. The rounding variance
takes up squared norm, so the only cure is less variance. The gain below is the mean of 64 roundings, projected on an update of 65,541 values with heavy tails.

| Option | Gain at 0.99 clip norms | Clipped | Decision |
| --- | --- | --- | --- |
| 4 bits | 0.918 | 0.907 | Still accepted from released devices. `variants/four-bit-updates.patch`, at `1f37490`, sends them |
| **8 bits** | 1.0000 | 0.9996, and 0.9990 with 1,025 values | Chosen, at a [price for large models](large-models.md#eight-bits-each-way) |
| 4 bits with headroom that the server divides out | | | Not built. It enlarges the noise by the same factor, 1.32 for the worst block |
| 4 bits if the update has room, and otherwise 8 | | | Not built. The size would tell the network whether an update is clipped, and seeded updates never are |

**A download's error stays below the noise of one version**, in every weight: 8 bits with one step per tensor, or else F16, or else F32. Large weights, a small clip norm
or a low server learning rate therefore keep their precision. Studies without noise change only in that F16 must stay below a version's typical change.
A device offers the encodings, and gets them only while every aggregator reports them, because it may upload to any.

The demo's private model on MIT-BIH, without a cluster, with the same noise and dropouts in both rows:

| Transfers | F1 of class V, five seeds | Bytes of a download |
| --- | --- | --- |
| Exact | 0.812 / 0.853 / 0.880 / 0.794 / 0.896 | 14,996 |
| **Rounded** | 0.815 / 0.849 / 0.879 / 0.794 / 0.897 | 8,628 |

`fedfence demo` gave 0.904 / 0.832 / 0.785. That model's JSON header has 5,600 bytes, and compressing it was not tried.

`commons.json` at `--scale 0.05`, cut to 560 s, one run each side by side. The machine's load average was up to 500, so all three missed their expectations, and retries add to every row.
The released build had a byte counter on its sockets to aggregators.

| Build | Bytes per on-time update | Ratio | Aggregators' CPU, s |
| --- | --- | --- | --- |
| `1f132b5` | 55,444 | 1 | 168 |
| Sessions, 8-bit updates and F16 | 32,755 | 0.59 | 161 |
| **And 8-bit downloads** | 23,647 | 0.43 | 161 |

The benchmark's weights are small, and a scaled cohort has more noise. A real study with weights near 1 and 20,000 devices gets F16, which is the second row.

The encodings alone, on `peer_comparison.json` at `--scale 0.3`, in three simultaneous pairs: 29,376 / 28,173 / 29,775 bytes per update became 11,662 / 11,710 / 11,851,
and the aggregators' 23.2 / 23.6 / 24.8 CPU seconds became 21.9 / 22.8 / 23.1. Handshakes, headers and signatures are about 3,300 of the remaining bytes, and are unchanged.

## Compressed downloads

Eight bits are often far finer than the noise. From 16,384 values on, a tensor's step now grows up to one deviation of the noise, and zlib's Huffman coding removes the unused bits.
The step stays below a quarter of the tensor's root mean square, so that a small cohort's noise does not round the initial weights to 0. That leaves at least 4.1 bits per Gaussian weight.

**The benchmark is the best case**, because its weights are mostly noise: `million_parameters.json` fell from 2.10 to 1.59 MB per update. Weights with 8 and 16 times the noise take 5.2 and 6.2 bits.
The built-in perceptron with 66,070 parameters and FedAdam gains little: its download has 63,000 to 65,000 bytes.

`variants/compressed-accuracy.patch` trains that model for 20 rounds of 1,000 devices. F1 of class V was 0.735 / 0.726 / 0.726 with exact transfers, and 0.736 / 0.727 / 0.726 with these.
No real model was trained at 4.1 bits. Uploads are not compressed: their size would depend on the patient's data.
