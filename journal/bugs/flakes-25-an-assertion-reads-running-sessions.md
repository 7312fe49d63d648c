# flakes-25: an assertion reads running sessions

**Found by** the race detector, once, in a run of package `peer` on a crowded host. `TestABurstOutlastsSmallerBacklogsThatAreOld` failed, and with it every test that was running.

**Cause.** The test was wrong. It asked testify whether a map contains a session, and that compares the fields of each key until it meets the right one. A session's reader was still writing one of them.

**Fix.** The test looks the key up, which compares only pointers and is as strict. No other test of the links or the mesh compares two different objects that are running.

**Cost.** None. The product is unchanged.
