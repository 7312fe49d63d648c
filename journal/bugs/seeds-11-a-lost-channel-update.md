# seeds-11: a hub does not replace a channel_update that it has lost

**Found by** CI, in `splicelab sim --corner trampoline --seed 11` at 1f9a42eb: "other nodes would drop its channel_update".

**How it showed.** A shard announced a splice at 64.076 s, and was then taken back to before that, as by an override. It announced the splice again at 101.846 s. Its machine's clock had been set back, so both updates were dated one second after the last that the shard had kept. Their signatures differed, and other nodes keep the first.

**Cause.** An update is dated by the later of the clock and the last stored date plus one. A node that has lost records has lost that date, and does not know that it gave the update out. That code is unchanged since 0.6.0.
The simulator means to excuse a node that has lost flushed writes. But it counts a shard that was cut off before it was taken back as sound, so that no loss of money is excused, and so it held the shard to a date that it could not know.

**Fix of the checker.** When such a shard is taken back, the checker forgets the updates that it gave out in the lost span, and no others. The next must still be dated after those that the shard has kept. With this change the seed passes at 1f9a42eb. `TestOnlyTheLostUpdatesOfOnePeerAreForgotten` holds the excuse to that size.

**Fix of the node.** An update is stored with the node's epoch, which changes with each sign of a restore or an override, and is signed anew under another (format 10).

**What is left.** A restore that leaves no sign, and a clock that is behind the lost update's date. Signing anew at every start would cover the first on a lone hub. But other nodes limit the rate of updates, so a hub that kept restarting would have its real changes dropped.

**Tests.** `TestALostChannelUpdateIsReplacedAfterASignOfARestore`, and `TestOpenBugALostChannelUpdateIsReplaced` for the rest.

**Cost.** One more update for each public channel after a restore, an override or a move to new hosts.
