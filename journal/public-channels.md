# Public channels

**The problem.** With three stock lnd nodes beside the hub, five of six payments failed, because no node outside knew a way to the hub. It needed channels in the public graph,
and those had to stay there through splices and failovers. [The manual](../docs/network.md) describes the result.

## Announcements

A public channel has one `channel_update` at any time. It is stored with its signature, and the peer, the graph and a refused payer all get the same terms and timestamp.

- **The update has no `dont_forward` flag, even before the channel is announced.** BOLT 7 asks for the flag then. But lnd keeps such an update and later relays it, and Core Lightning ignores what it relays.
- **A wrong guess: that one node announcement, signed at the hub's start, would do.** In a line of five nodes, a far lnd that had all our channels did not get it within a minute. Nodes relay only what passes
  their peers' timestamp filters, which begin when they connect. Each new channel announcement now has the update and the node announcement signed afresh, and the test has passed since.
- **Between a splice's lock and its announcement, updates keep the old short channel id,** because Core Lightning goes on using it. Their `htlc_maximum_msat` must then stay within the old capacity.
- **A wrong guess: that a routing peer needs no ping before a payment,** since it is a server. The simulator suspended one, and the hub signed it an HTLC that could not be taken back. BOLT 2 asks for that ping too. It is now pinged like a phone, but never waited for.

With real lnd and Core Lightning, a cut or a failover at each of the five kinds of message left both far nodes with both directions of both channels.

`peer.standard_only` hides our feature bits in both directions. It exists because lnd carries too few payments to load a hub, so load tests use spliced nodes that behave as another implementation would.

## Where the fee is checked

| Option | Verdict |
| --- | --- |
| On the incoming shard, with every channel's policy copied to all shards | Each change is 48 letters, and the copies lag the update. A policy for each merchant would be stored 48 times |
| On the outgoing shard, from the fee and the expiry delta that the offer's origin already carries | Chosen. It stores nothing new for a payment. A payment with too low a fee now costs two letters |

The check runs once, when an offer first reaches its shard. A parked payment is not checked again, nor is one that a lost state may have forwarded.
A channel's own fee is capped at 1% and 10 sat, because a restored hub matches the two HTLCs of a lost forward by their amounts.

## Limits

Raising `max_accepted_htlcs` alone cut a channel of 1 BTC from 74 payments in flight to 4, since each output that the peer could add counts toward the price of a close. So the count and the
two limits on loss all follow one number, `risk_sat`. With its default and fees at 50 sat/vB, a channel to lnd holds 483 outgoing payments of 50,000 sat, or 333 of 3,000 sat, or 232 incoming ones.

The plan was to store `risk_sat` with the channel. It is read from the settings instead, because otherwise an operator could never withdraw trust from an open channel. A lower limit needs no rule of its own: it looks like a rise in fees.

## Quotas

| Option | Verdict |
| --- | --- |
| An eighth of the slots for each payer, always | That is 3 of Core Lightning's 30, which one multi-part payment exceeds on an idle channel |
| Stop waiting for sleepers once half of the slots are over 2 s old | It needs an age for each HTLC, and a burst fills the channel before any is that old |
| Quotas, and no waiting, from the moment that half of the slots are in use | Chosen. It has no state, and costs a payment nothing below half. One party can hold half, and five can fill the channel where eight were needed |

The limit on small HTLCs needed a quota too. At 50 sat/vB, 37 HTLCs of 27,000 sat use all of it, which is well within one payer's share of the slots.

## Rebalancing

Aiming at half of the capacity does not converge: each splice-in raises the capacity and so the next target, and each splice-out shrinks it. The target is therefore an amount that the operator gives.
That also makes rebalancing opt-in, as anything that spends the wallet's coins should be.

Two parts of the plan were not built. Steering by fees moves only payments between routing peers, and nearly all of a wallet provider's flow begins or ends at its phones.
Replacing a channel to lnd automatically would close a drained channel, and with it the hub's room to receive, so the hub only reports the need.
