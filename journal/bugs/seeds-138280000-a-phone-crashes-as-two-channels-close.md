# seeds-138280000: a phone crashes when one channel freezes while another closes

**Found by** fresh simulator seeds, 138280000 and 138281467 of the corner `any`, as a nil pointer in `Closer.Coins`. It came from this release's sharing of coins between closes, so 0.4.0 does not have it.

**Cause.** A shard advances its channels as tasks that take turns whenever they wait for the curve. A freeze enters the on-chain phase, and then waits for the curve to make its Closer.
Meanwhile another channel's close added up what its siblings need, and met a resolver with no Closer.

**Fix.** `Share` counts such a channel as open, which gives the same sums as a close that has no coins yet. It is the only function through which an advancing channel reads another.

**Test.** `TestAChannelFreezesInTheTurnInWhichAnotherCloses` runs both seeds. It was not shown on real processes. **Cost.** None.
