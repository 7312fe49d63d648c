# peer-7: a stranger writes 65 MB a second to the log

**Found by** the models that tested a dishonest peer and stress, each by itself.

**How it showed.** Each `warning` was a line of 1.1 KB, at 50,000 a second.

**Cause.** Four lines that a peer can cause at will had no pace: its warnings, our refusals, our hang-ups and unreadable LSPS answers.

**Fix.** All four go through `shard.complain`: 10 at once and then one in 10 s for a peer, and 50 and then one a second for the shard, since node ids are free.
The next line says how many were left out.

**Test.** `TestPeersCannotFillTheLog`.

**Cost.** A crowd can keep an honest peer's warning out of the log. A dispute that lasts still shows in its channel's alarm.
