# harbor-1: a list of pushes stops the control group

**Found** by running `harbor.toml` at full size to measure what this round's fixes cost. It came in with the fix of push-1, and was never released.

**How it showed.** 0.4.0 opens that workload's 50,000 channels in 11 s. The new code had not finished after 700 s, in three runs of three. With 5,000 channels,
machines lost their pulse, shards changed leaders, and openings were refused again and again. No test saw it, since the tests open few channels.

**Cause.** The wallet notes each funding that pushes money to a peer, so that a restored shard can rule out that it has repaid a debt. The notes were a list in the wallet's one state row,
which was encoded and written again for each of them. A transaction of 400 channels wrote the whole list 400 times in one step, which is some 90 MB at 5,000 channels.

**Fix.** Each note is a row of its own, ordered by height. The first new row in a block deletes up to 2,048 that are too old.

**What failed.** My first fix had each new row look for old ones. A scan sorts all that its step has written, so 6,400 openings in one step still stalled the leader. That passed with 10,000 channels, and only the full size showed it.

**Test.** `TestNoRowGrowsWithThePushes` failed with a row of 17,629 bytes after one such transaction.

**Cost.** One more table in format 8. Old rows stay until new pushes come.

**Wrong guesses.** I first suspected the new limits on strangers' unfunded channels, and then a leak, since one machine held 8 GB. Half of that is the lab's own ballast. A profile of the first 14 s
showed an idle hub, because the openings had not begun. One of 28 s named the function.
