# million-1: phones fail to connect after a machine is killed

**Found in** one run of `million.toml --load 0.15` on one host. 4% of the payments failed as `peer_offline`, more of them after the machine's return. The hub was nearly idle, and the lab's peers were starved.

**Starved peers give the same picture.** We ran 8,100 channels in turns on five machines, killed one at 30 s for 25 s, and had four busy loops share the peers' one core from 33 s to 78 s.
Every refusal was `peer_offline`, each hub machine used 0.1 cores, and the peers' workers stalled for 86 s in all. All 108 failures were unfinished at the machine's return, which only came at the time when the backlog reached a payment's 30 s.
Within 5 s of the loops' end the backlog was paid. So the dialling side does not keep itself overloaded: dials and their handshakes were 5% of the peers' CPU, and catching up with blocks 16%.

**The door had a livelock, which that run was too small to reach.** With its 1,024 places taken, a newcomer put out the oldest handshake after 2 s. If every handshake takes longer than that, as when the callers are starved or a link is full,
each is put out by one that has the same fate, and calls again. In the test none finished in a minute. It takes 512 calls a second at one machine. The full run's phones make about 1,150 a second over four machines, and each failed one calls again within a second.
That would explain why connections fell steadily there, and rose in the small run. We did not repeat the full run, so that is not shown.

**Fix.** The oldest quarter of the places keep their whole 10 s (`peer/handshakes.go`), so some handshakes always finish. We did not lengthen the grace by how long handshakes have lately taken, since strangers could then choose it.
The lab's summary now counts every failure, and says when the peers stalled.

**Cost.** Against silent connections from many addresses the door turns over 410 places a second, and not 512.

**Test.** `TestHandshakesFinishWhenAllTakeLongerThanTheirGrace`.
