# Members that sleep

## The problem

The hub remembered a request for one connection. A phone that asked and was put away was not called, woken or listed, and a replacement left
it out without a word. We had argued that only a connected member can answer a roll call, which is true, and missed that the hub is the one
party that can make a phone connect. With nine members in ten asleep, a settlement took 30 of 300.

## Who waits for whom

A hub cannot tell a phone that will be back in 15 s from one that is gone. So every second given to sleepers is taken from the others, and
from an operator who wants a bump out. Two workloads pull opposite ways. In `pockets.toml` any phone may be suspended mid-round and all 300 must
lock. In `harbor.toml` five vanish mid-round for 45 s, and two bumps 15 s apart must each be broadcast within 30 s of the first.

| Option | Verdict |
| --- | --- |
| Wait for nobody; sleepers get a later transaction | What we had. A replacement then undoes 270 splices that were already broadcast |
| Gather everyone, run the round, and start again if one was away | Built (cb610cc), and lost. See below |
| Let each member catch up alone, while the step waits | Chosen (1efae6b) |
| Release at once without the absent, and replace again when they return | Only for one that falls silent among members who are awake. The hub pays for each replacement, and a block in between drops it all the same |
| Bump by a child whenever someone is missing | Not built. It drops nobody, and automatic bumps do it already, but an operator who orders a replacement should get one |

Our first plan was the second row, because the wait after a failover already worked that way. Arithmetic spoke against it before it ran. If 300 phones
are suspended at 1.4 a second, and a wake takes 2 s, then each wait for one sleeper makes three more. There is no moment at which all are running.
So a step must stay done for a member once it has taken it, and the order must stand at the channel until the member is back.

`go test ./internal/settlement -v -run AtRandom -pocket-members 300 -pocket-span 214s -pocket-wait 20s`, in simulated time, with three seeds. Nine in
ten are offline at each order, and wakes take 2 s at the median, 8 s at the 99th percentile and 15 s at most. It is harsher than real use, since woken phones are
suspended again while they are needed.

| Design | Wait | Members in the settlement | After | In the bump | After |
| --- | --- | --- | --- | --- | --- |
| Catch up alone | 0 | 30, 30, 30 | 0.6 s | 30, 30, 30 | 0.8 s |
| Catch up alone | 5 s | 257, 193, 196 | 40 to 106 s | 229, 128, none in 2 minutes | 33 s and up |
| Catch up alone | 10 s | 246, 197, 222 | 74 to 101 s | 246, 176, 222 | 16 to 47 s |
| Catch up alone | 20 s | 300, 300, 300 | 34 to 40 s | 300, 300, 300 | 25 to 31 s |
| Start again | 20 s | No transaction in 2 minutes; the first seed only | | | |

We expected a shorter wait to be quicker and lose a few. It is slower and loses many: one member that misses the wait costs a round, the round meets new
sleepers, the allowance runs out, and from then on each round drops whoever was suspended during the last. The wait must cover the slowest push. The same
cascade can follow the default wait, if phones are suspended at this rate and several members really vanish in different steps. These runs woke nobody once the
allowance had run out; e6ac1ee does, so that they hear of it.

On real processes, `pockets.toml --scale 0.065 --load 0.3` passed on a busy host: 300 members in one transaction 17 s after the order, and in the bump 20 s after
its own.

## Waiting for everyone alike was wrong

As first built (1efae6b), every step waited for any member. That passed `pockets.toml` and `harbor.toml`, which were all that we had reasoned about, and failed two of our own
workloads. In `reorgs.toml` a member vanishes in a bump 11 s before mining, and the bump never went out. In `members.toml`, stalls at several steps delayed a first candidate by
32 s. Under load, the third wave of `harbor.toml` took 47 s to its first candidate.

We had said that a hub cannot tell the two kinds apart, but it has evidence. A member that answered a moment ago, among others who all did, is seldom asleep, and a round without it is
cheap. So the full wait is now for the first step, for a member that we have kept waiting, and for settlements in which a fifth have slept, where a second round starts the cascade above.
The fifth is a guess that the workloads do not test closely: theirs are at 0 to 7%, or 90% and more. Any other member gets the old few seconds, and a replacement of its own if it
was dropped from a broadcast one and returns. Both workloads pass unchanged. The bump in `reorgs.toml` took 4 s, and the first candidate of `members.toml` 10 s. At `--scale 0.065 --load 0.3`,
`pockets.toml` took as long as before, and the first bump of the third wave of `harbor.toml` 5 s where it had taken 16.

## The bounds

- **20 s a step, and 2 s to notice silence.** It cannot be much more, because members drop an unasked candidate after 30 s, and released phones cannot be told otherwise.
- **Three waits for a transaction,** so that members who take turns cannot hold the rest for more than a minute.
- **Nobody is waited for twice** in one settlement, or in more than three settlements in a row. Otherwise one lost phone would cost every hour 22 s.
- **A further bump cuts the wait to 15 s.** We first meant it to end the wait, but then two bumps in quick succession drop every sleeper. It also used to raise the rate
  of a round that was being repeated, so that two orders gave one transaction. That was rare while rounds were short.

The price: a member that is gone when a settlement or a replacement begins delays the others by 22 s, where it cost nothing. An operator who cannot wait bumps by a child. When all are awake nothing
waits, and no pause is longer, since a channel is paused only for its own attempt.

## Smaller choices

**The draft is the probe.** After an attempt has timed out, the hub must learn when the member runs again. Sending the same draft does that with a message that released phones
already answer, and it is what a reconnected member needs anyway.

**Two stored copies can disagree,** as we had feared. The member's counts. The hub names its copy on each connection, and the member cancels it if it has none. A released phone
ignores that, and its stale request goes at the first roll call that it declines.

**A member that reconnects before it has signed anything** has freed its coins, so its new answer costs everyone a draft. Keeping the coins through a disconnection would save
that, but promise 4 says that they are released.

## What the tests found

- A phone that connected and died before `channel_reestablish` was never woken again, since the hub had not yet heard it come.
- The first letters carried the end of the wait as a time of day. The simulator's hub clocks differ by a minute, and 15 of 500 seeds then woke nobody. They carry a duration.
- A member that had been called again could have accepted the old draft, which does not hold its new keys, and had the hub sign for it. Found by reading, and now a test.
- An app could not tell when its request had reached the hub, and so when it might stop. `needed` now lasts until the notice.
