# pulses-1: a machine whose links have become slow never gives up its leads

**Found** by the model that tested the replicated core. Rank 2.

**How it showed.** One machine's round trip grew to 1.2 s under load. It was named slow and began 172 handovers in 40 s, and finished none. Each stopped its shard, and up to 90% of payments timed out.

**Cause.** A handover waits for the leader's last record to be committed, which takes a round trip. Its deadline allowed for slow disks, and a fixed 0.9 s for the network.

**Fix** (`replica/core/steer.go`). That part of the deadline doubles with each handover of the same leadership that runs out of time, up to 16 times.
The leads now leave within 10 s at a round trip of 1.2 s, and within 20 s at 4 s.

**Test.** `TestAHandoverEndsOverSlowLinksUnderLoad`.

**Cost.** A leader whose heirs die in one handover after another stands still longer each time, up to 14 s.
