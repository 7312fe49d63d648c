# seeds-27011206: the simulator did not know that a reorg is a gap

**Found by** a sweep of 400 fresh seeds, in `splicelab sim --corner any --seed 27011206` at eb38bdd9: "has not closed for 123064 sat of plain HTLCs that expire within 72 blocks".

**Cause.** The check was wrong. A reorg of 2 blocks had come 6 blocks before the close was due. Its blocks arrive together, so the hub found itself behind, and gave its peer [the documented time](../../docs/internals/chain.md#after-a-gap): 60 s, or a quarter of the 78 blocks that were left.
The simulator's blocks came every 0.6 s, and it allowed 12. With real blocks the 60 s end first.

**Fix.** After a recent reorg the check allows 24 blocks more, which is the most that such a quarter can be. Further reorgs add nothing. With no reorg it is as strict as before. The node is unchanged.
