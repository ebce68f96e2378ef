# During an upgrade from 1716145b, a slow aggregator's share was lost

- **Status:** fixed, as far as this release can
- **Found by:** `TestRollingUpgradeUnderLoad` on a loaded machine, once: a version lacked 190 of 704 acknowledged updates, about one aggregator's share. The run's logs were not kept, so the causes below come from reading the code, by a tester who was a model.
- **Causes:** each needs an aggregator that answers no collection for 1 s.

| Its release | The coordinator's | What happened | Now |
| --- | --- | --- | --- |
| New | 1716145b | It had mirrored its updates, but that coordinator asks for no adoption | A mirror adopts all its copies when such a coordinator collects, and reports later ones as late |
| 1716145b | New | It sends no tally, so its share was neither awaited nor named | It is awaited while the round can be on time, and then named as a lost share |
| 1716145b | 1716145b | That release has no mirrors | Unchanged |

- **Test:** `TestMirrorSuppliesItsCopiesToACoordinatorOfAReleaseWithoutMirrors` and `TestSilentAggregatorOfAReleaseWithoutMirrorsIsALostShare`.
- **Limit:** P10 holds for the updates that an upgraded aggregator accepts once a second one is upgraded.
