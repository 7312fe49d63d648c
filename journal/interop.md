# Meeting other implementations

Two copies of our node agree with each other whatever they have misread. So before tuning we ran btcd v0.26.2, Core
Lightning `090f4b0e6` and lnd `90ea05d5a` against real `spliced` processes. Core Lightning had a newer secp256k1-zkp
(`99fab529`) than the one it pins, which we could not get.

## Cutting the link at a chosen message

The link is encrypted, and the test has to lose exactly one message.

- The node's `Tap` hook sees plain messages, but only in the lab's own process, and behind the front door. It would have
  left out the relay, which is the part that only standard peers use.
- Core Lightning can drop its own messages on request. lnd cannot, and it would not show what we send.
- We chose a proxy that holds both node keys and runs two handshakes. The hub's key comes from its seed, Core Lightning
  takes one as an option, and lnd's follows from the root that its wallet is made from. The proxy also prints the
  conversation when a test fails, which explained nearly every failure below, and checks that our extension never leaks.

## What was wrong with us

We expected trouble in the signatures and in reconnection. There was none: every commitment, splice, replacement and
retransmission was accepted at the first try. The faults were around the edges.

1. **Real short channel ids.** An alias names its shard, so forwarding had no table, and lnd has no aliases by default. We
   could tell every shard of every such channel, at one write per shard. Or the shard of the id's hash could keep it and pass
   offers on, at one write and one more hop for those payments. We took the second: phones use aliases and pay nothing for it.
2. **`channel_update`.** Its maximum was all the money there is, "since splices change what fits". lnd drops an update whose
   maximum is above the capacity. Reading that code showed worse: we sent the update only until the channel's first payment,
   so a new fee would never have reached a phone's hints. Sending it at every connection is one signature per channel in a
   restart storm. So we store what was told, and repeat it only until a later commitment is acknowledged.
3. **`stfu`.** We waited for our own updates to be signed, as BOLT 2 says. Core Lightning also hangs up if we owe it a
   signature for its updates. We now wait for that too. This one came from its source, while we looked into the next section.
4. **The first foreign witness.** Under the race detector, on a host with a load average near 200, a shard lost its leader in three
   tests, each about a second after Core Lightning's `tx_signatures`. btcd's script engine builds a curve table on first use, inside our
   Step: 11 ms normally, and 184 ms with the race detector at a load of 73. The node now builds it at start. The next run passed, but at
   a lower load (about 120), so the cause is inferred and not proved. One earlier link that went silent at the same message, without the race
   detector, was never explained.

## Splicing a busy channel with Core Lightning

With three payers in each direction, it hung up on our `stfu` in 5 of 20 runs, because its own `commitment_signed` was on
the way. We tried waiting up to 500 ms for a moment with no round under way. It hung up in 8 of 20. We took that out again.

Its own splice did not get as far as signatures in 7 of 10 runs. In the stalls that we read, an update of ours had crossed
its `stfu`, after which it signs nothing. There is no legal message that helps, and our 2 s limit ends it.

Two runs were alarming: Core Lightning reported a payment as paid, and our phone's invoice was still open. If we had
given out a preimage without recording it, that would have been our worst bug. Its source queues updates during a pause,
never reads the queue, and (we guessed) gives the next reply to the oldest request. Twelve more runs under load did not
show it again. Forcing it did: start a payment inside the pause and another after it, and the first "succeeds" with the
second's preimage, while the phone has correctly been paid only the second. The tests now check the preimage that it
reports, and pause its channels only between bursts of payments.

## What we left alone

- **A splice-in of theirs that is cut before they sign their coins** ends in their force-close. We looked for a `tx_abort` that
  would clear their stale candidate. Every path in their source that we could reach passes no txid, so nothing is deleted.
- **A new funding key for each splice** makes their commitment on an unlocked candidate invalid. Keeping the old key would hide
  that, but BOLT 2 says that we should change it, and we lose nothing.
- **No `channel_update` in failures.** lnd then cannot read `fee_insufficient`. The payment fails either way, BOLT 4 asks nodes
  to stop sending it, and the shard that refuses does not know the next peer, so it would have to guess the direction bit.
- **The closing fee.** We feared lnd's haggling, since it ignores `fee_range`. It took our offer at once, and when it opened
  at half our least fee it climbed to it.
- **`require_confirmed_inputs`.** Our coins are always three blocks deep, so there is nothing to do.

## Mistakes in the tests

Core Lightning bids under the market for claims whose deadline is far off, and the simulated miner takes nothing under
the market. We mined past its deadline, and the hub "won" 80,000 sat. Lowering the market made it bid 149 sat where the
relay minimum was 156. The test now mines whatever is published.

A guess of 15,000 sat for the fees of a forced close on btcd was too low (18,840). That test now adds up every fee on the
chain and balances to the satoshi.

## A fix of ours that locked Core Lightning out

c34661a made an acceptor keep a channel that its opener had given up, in case the funding is mined after all. The kept channel was
re-established on every connection. Core Lightning answers that with `error` and hangs up, so after one lost `funding_signed` it could not stay
connected for 2,016 blocks, on any of its channels. Our own node stays connected after such an error, so neither 100,012 simulator seeds nor
the outside check could see it. `TestCLNOpeningIsCut` did, but only when we next ran it by hand, because CI has no such binary.

Such a channel now says nothing until its funding is mined. `TestAChannelThatItsOpenerGaveUpIsNotReestablished` failed before the fix, and all
the tests against the three other programs pass after it. Run those after every change to `internal/channel`.
