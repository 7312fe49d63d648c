# unlisted-27: admitted payments take 30 s on a starved host

**Found by** the model that listed the journal's open remarks. A first attempt failed, and a new limiter ended it.

**How it showed.** We ran `surge.toml --scale 0.15 --load 2 --hub-cores 1` on four cores of a busy host. In three runs, admitted attempts had a p99 of 8, 19 and 63 s. Every audit was exact.

**Cause.** A temporary build logged each stage of one payment in 32, and the limiter's state. No single stage or timer holds the payments. The time is spread over every round trip, and it begins when the *peers* are starved, as the lab's are on such a host.
They still ask, but are slow to sign, so the hub's own wait falls under 20 ms. The limiter takes that for spare capacity, and in one run raised the limit from 600 to 3,700 on a machine that finished about 200 payments a second.
A payment also stops counting after 2 s, since it may be held. So nothing bounds the unfinished ones. When the peers recover, the hub has that whole backlog, with waits of 5 s for half a minute, although its limit has by then fallen to 50.

**What was tried.** The limit did not rise while payers committed under three quarters of what was admitted. In the test below that cut the backlog from 33 s of work to 3 s.
On real processes it showed no gain: the p99 was 7 and 53 s in two runs, and in the second most of the time was spent inside the starved payers. By reading, it would also let a few peers that waste their grants keep the limit from ever rising. We dropped it.

**A wrong guess.** The 30 s is no constant of the hub's. It is only how long that backlog took to clear.

**Fix.** [The limit](../littles-law.md) now follows the payments that payers commit. In the test the backlog is about 1 s of work. It was not run again on real processes with starved peers.

**Test.** `TestUnfinishedPaymentsDoNotPileUpWhileThePeersAreStarved`.
