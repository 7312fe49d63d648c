# flakes-19: a seeded test shared its generator with a walk over a map

**How it showed.** CI failed `TestPowerCutAnywhereWhileRecycling`, because exactly 20 of its 80 records went into a recycled segment, and the test asks for more than 20.

**Cause.** One seeded generator chose the records and also fed Pebble's `CrashClone`, which walks its files in the order of a map. So the number of draws varied, and every run had other records. The floor on recycled writes then failed by chance. The log was not at fault.

**Fix.** The cuts have a generator of their own, here and in the log's two other tests of that kind. The seed and the floor are unchanged. In 30 runs the count was always 51.
