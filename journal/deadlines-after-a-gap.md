# Deadlines after a gap

## The problems

Both come from treating blocks that were read as time that had been lived.

- A phone started from an old copy on a syncing server, and was told to force-close. Its wait for the peer was "the tip at the start, plus 144".
  Catching up used that, it published a revoked commitment, and it kept 0 of 497,000 sat.
- A payer was suspended for 144 blocks with a payment that had been cancelled. It woke, read the blocks, and force-closed, with the failure waiting
  in its socket. A restarted phone did not, but only as a side effect of doubting its disk. A hub of three machines had no such protection at all.

## Which blocks count

The wait is there to give the peer a day in which it can reach us. So a block counts only if it was found while we ran and could see.

| Option | Why not, or why |
| --- | --- |
| Start from the server's headers | Mends the example only. The wait is used up just the same by being switched off, suspended or without a network after the order |
| A day by the clock | A test chain would never close a channel |
| Never count blocks that come in a bunch | Right for Bitcoin. But mining 150 blocks at once is how every test of a test chain passes time |
| Count a block unless there is evidence that it is old | Chosen |

The evidence is of three kinds: it was there at our start; the server reached it while syncing or silent, or while we were suspended; or it is dated
before our start, which taints its whole bunch. Taking out either of the last two fails its own cases of `TestCatchingUpDoesNotUseUpAnOldPhonesWait`. A block
that comes alone, a second after the last, counts whatever its date, or a chain with made-up dates would wait for ever.
So do blocks whose dates have kept step with our clock for 10 s. Seed 7730221 (`--corner any`, e00a998) had a leader whose clock was 208 s ahead and a block every 0.7 s:
each looked old and renewed the hearing, and an HTLC stayed open 300 blocks past its expiry. A backlog's dates run ahead of any clock, so that test needs no right one.

The stored height moves on by one for each block that does not count, so the record is unchanged and old records work.

The price: a phone whose hub is gone must run for 144 blocks in all before it can force-close. Opening it once a day no longer does. That delays money,
where the other mistake loses all of it.

One hole is left on test chains. After a burst of mining, dates run ahead of the clock by a sixth of a second a block. A server that is stalled without
knowing it, and catches up within that time, gives no evidence at all: it looks exactly like 300 blocks that were mined just now. 7e25bd7 narrowed that,
by taking a bunch dated in the second of our start for old, and by adding the hearing below to any wait that ended in a bunch. That only put the mistake
off by a minute, and made a phone that is started and given 150 blocks at once wait as long, or for 144 more, so it was taken out. Real blocks take real time, so their dates always tell.

## The hearing

After a start, a suspension or a jump of the tip, a close for a deadline waits 60 s, which is what promise 4 gives both ends to converge.

- **Until the peer is heard** was the first plan. But a suspended phone's socket is still open, so there is no event that means "heard"; and after
  `channel_reestablish` the failure still needs a round of commitments, which the next block could beat. A plain time is simpler, and costs a tenth of a block.
- **Time alone** would miss deadlines on a 3 s chain, where 60 s is 20 blocks. **A fixed 2 blocks** is 6 s there, too short to reconnect, and too long with
  3 left. So a hearing may take a quarter of the blocks to the real deadline. Gap after gap then takes a quarter of what is left each time, and never the last 3.
- That still let a hub that was interrupted again and again eat its forward's whole margin, which it needs for two transactions. A forward's deadline is
  therefore put 18 blocks early. And a mere bunch of blocks does not restart a hearing that something is waiting for.
- **A deadline that has passed gets a hearing too.** It looks like the most urgent case, but it is the usual one: a payee that slept just after sending its
  preimage. An honest hub keeps that channel open, and a dishonest one has had its chance already.

A hearing has no timer unless a channel has put something off, and costs nothing on a payment's path.

## Siblings

Four more waits began at a stale height, and now begin at the server's headers: for an unfunded channel, for a settlement's coin, for its automatic bump,
and the wallet's two weeks for a published transaction. An old disk's HTLC looked urgent as a syncing server passed its expiry, and is now judged at
the headers too. Deadlines in seconds (pauses, parked payments, incomplete payments) only refuse or give back, so a gap makes them cost a retry and no more.

## Deadlines by role

Phones had a server's: 720 blocks to punish and 40 to claim, which is under seven hours for an app that is opened once a day. They now have Phoenix's,
2,016 and 144. The first is exactly the most that earlier releases accept. The hub pays with two weeks' wait when it force-closes, and a forward that is stuck
ties up its money for 230 blocks instead of 126. A phone still accepts a keysend with 18, because earlier releases send 46.
