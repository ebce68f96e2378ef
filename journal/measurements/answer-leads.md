# Four leads about answers

A model ran or read each. All runs are offline, with the arithmetic of devices and servers.

| Lead | Result | Outcome |
| --- | --- | --- |
| `--standardize` sends whole histograms to all devices | Repeats. The assigned model had every bin and category of the query, which are exact without privacy. | [Fixed](../bugs/standardize-discloses-histograms.md). |
| The rounding of an F16 download exceeds a version's real change | Repeats, near convergence under a loose `clip_norm`. | Not changed, and now documented. |
| Private queries are biased by clamping | Repeats, as documented. | Not changed. |
| Momentum outlasts a revocation | Follows from `applyAdam`, as documented. Not run. | Not changed. |

## F16 downloads

65,536 standard normal weights moved a tenth of the way to their optimum in each of 200 versions, without privacy. Each figure is a root mean square in the last version.

| `clip_norm` | Rounding of the download | Change of the version | Distance from the optimum |
| --- | --- | --- | --- |
| 10 | 0.00033 | 0.000029 | 0.00018 |
| 0.001, which keeps F32. The run did not clip. | 0 | 0.00000004 | 0.0000004 |

`TypicalChange` is the change at the clip norm, and not the real one. The error did not accumulate, and `roundToHalf` bounds it at 2⁻¹¹ of the tensor's norm.
An aggregator does not have the version before the parent, and F32 would double every large download. `"fedfence.transfer": "exact"` turns the rounding off.

## Clamping

20,000 lognormal values have a mean of 1.647, and of 1.562 once clamped to `0:8`. The private query gave 1.5644 ± 0.0084, with the note that values are clamped.
Differential privacy needs that bound on each patient's effect. A statistic does not report its clamped share, unlike a metric: that needs a format which released devices would skip. Its outer bins bound that share.

## Momentum

With `beta1` above 0, the first moment keeps a share of each published mean. No later version reads the revoked update, and each inherits the published ones through its parent in any case.
The default is 0.
