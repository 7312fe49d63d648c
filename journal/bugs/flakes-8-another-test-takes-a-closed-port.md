# flakes-8: a phone dials a closed machine, and reaches another test's

**Found by** the model that made the tests dependable. `TestARestartedPhoneSkipsTheRedirect` failed in 2 of 100 runs beside the other tests of package `peer`, and in 4 of 1,200 beside copies of itself.

**Cause.** The tests were wrong. Every hub in them has the same key, and a closed one gave its port back. The system could give that to another test's hub, which then took the phone. Either test can fail from that.

**Fix.** The harness keeps each machine's port reserved until its test ends, as the tests with real processes do. No assertion changed.

**Shown by** 3,000 of 3,000 runs beside copies of itself.
