# The noise of a private study

## Problem

Without noise, least squares on 625 versions and their manifests returns 486 of 486 synthetic records. Noise must be exact, because
gaps in a floating-point sampler's output reveal the sum. It must also be reproducible from a seed, or the checker could no longer verify versions bit for bit.

## Sampler

| Option | Verdict |
| --- | --- |
| `github.com/google/differential-privacy/go` | Read, not used. Its Gaussian is a binomial approximation in floating point, it takes ε and δ for each value, and it has no seed. |
| The paper's algorithm on `math/big` rationals | Not built: it would allocate in each of about 20 draws per value. |
| **The paper's algorithm on 64-bit integers** | About 240 ns per value on a busy machine. σ is rounded up to an integer, which adds at most 0.0004% at the default terms. With a Laplace proposal of scale σ, every quantity fits in 128 bits. |
| A table of blocks, with exact arithmetic only near their bounds | Not built. It could be ten times faster, but needs error bounds that are harder to review than 60 lines of integers. |

In CPU profiles of all six servers on `reference.json --scale 0.2`, sampling took 0.36 of 145 s, and the ledger's budget functions 0.12 s: 0.3% together.
The sampler's work does not grow with the scale. No run without privacy was compared, because runs differ by more than that.
Its share grows with the parameters per contributor: a million parameters cost 0.24 s a round, as much as about 20 of their updates.

The test is Pearson's, on 2²⁰ values for each of five scales from 1 to 7 × 10⁸. The p-values are 0.05 to 0.91, and the same test rejects a scale that is 1% off.

## Steps

Private updates have no scale exponent. The rounding error of a cohort of n has a variance of at most n/4 steps², against
7 × 10¹⁰ for the default noise. Finer steps would only make σ² overflow.

## Retries and failover

| Option | Verdict |
| --- | --- |
| New noise for each attempt | Sampling would run while revocations are held: 4 s for the largest model. |
| Noise from each aggregator | An aggregator that is left out would take its part of the noise along. |
| A seed in the ledger, for a successor | It would be in every backup. |
| **One seed per coordinator and round, in memory** | A successor that takes over after the close samples then, which delays only that round. |

Two candidates with the same noise differ by exactly the revoked updates, as they did without noise. Replicas serve only the committed one, and delete the others.

A first draft kept the abort for a value that is not finite. A researcher could put the parent at the largest float32, and learn
from each abort, at no charge, whether a noisy coordinate was positive. Private rounds now saturate.

## Reconstruction

At the default budget and the smallest accepted cohort, least squares guesses 53.3% of the participants' labels and 50.7% of
others'. The target was a gap of at most 5 points.

Least squares is not the best estimator: with 595 versions for 486 unknowns, it amplifies the noise. Adding up each patient's versions
gives 57.5%, **a gap of 7 points**. No cohort limit can prevent that. The whole budget shifts the sum by √(2ρ) = 0.73 deviations, of
which 0.28 falls on the label, and Φ(0.205) is 58%. A gap of 5 points against that estimator would need ε of about 2.3.
