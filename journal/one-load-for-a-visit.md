# Loading a channel once for a visit

## The problem

In the rush at full size, loading memory ahead took 25 us of a payment's 515, and the shard's own code 29. A Step loaded each channel three times: before reading (6.9 us), after the checks of signatures (4.7)
and after signing (3.4). Each wait for the curve lets other groups and the curve's tables have the cache. The waker loaded most channels a fourth time, a second later, only to find them resting (1.1, and 1.5 for its looks and its heap).

The floor is one load of about 7.5 kB for each of 5.4 visits, and a second for the 1.9 that must wait for a check. That is about 9 us.

## What changed

| Change | What it takes out of that profile, at most |
| --- | --- |
| **Signing does not wait.** No stored state depends on our own signatures, so the curve writes them straight into the messages, which wait at the gate anyway. A Step waits once, at its end. A channel with fixed keys needs no coroutine to advance | The third load and 1.9 coroutines: 5 us |
| **Only input that will wait is read before the wait.** Letters, updates and lone revocations follow it. Each channel notes the stay in the cache in which it was loaded, so that it is loaded again only after a wait | Two thirds of the second load: 3 us |
| The waker notes at each saving whether a channel rests | 1.5 us |
| A written key is checked against its first two bytes, with no search of the tables | 1.2 us |
| A new fee estimate looks only at connected channels | 0.5 us |
| Only the first 60% of a peer is loaded | 0.3 us |

Reading out of order could starve a peer. A Step has a budget for heavy channels, and the peers that are read first could use it up every time. So after a Step that has run out, the next keeps the order of arrival.
The first version did so whenever any input was left unread. That includes a peer that waits for admission, so an overloaded hub would have lost the gain just when it needed it.

**These gains are bounds from that profile, and were not measured one by one.** We ran the first two changes against their parents on `rush.toml --scale 0.13 --hub-cores 1`, once each, and no row moved by more than the noise.
Such a hub takes Steps of a few events on a processor with 2 MB of cache for each core, so nothing is pushed out between the passes. Only a run at full size can show them.

## The allocations that the round's first fixes added

On that small rush, 0.5.0's hub made 88 allocations a payment, and the hub after those fixes 99. The heap profiles put nearly all of it in `init`. It had come to be made anew, three times for each connection, and each time its set of features grew bit by bit.
The set is now made in one allocation, and `init` twice. The 300 MB that those fixes added at full size did not show at this size, where the peak rose by 21 MB, and were not traced.

## Not built

| Option | Why not |
| --- | --- |
| No coroutine for checking a signature | A channel must not revoke before the check, so it would need to undo what it had done. The coroutines that are left cost about 2 us |
| Tell services only of transitions | After a saving they compare a few flags, for 0.5 us in all. Their ticks cost 3 us, nearly all of it cold code, in about twenty pieces |
| A slot number on each link, in place of the map of peers | 1.5 us, for an atomic word that two shards can reach during a move |
| One pass over the active channels for a block | 4 us with the lab's blocks, which come every 3 s. Real ones are 200 times rarer |

What is left is flat. Maps take 7 us in a dozen places, and no line over 1.6. Much of it is paid for each Step or each pair of shards, as are 6 of a payment's 25 keys, so it falls only with [fewer shards](many-shards.md).
