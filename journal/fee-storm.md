# Following a fee spike

## The problem

In `rush.toml` the market goes from 5 to 30 sat/vB in 10 s. Counters on a run of 2,000 channels, about 750 of them online, showed four things.

- Each online channel took about four `update_fee` rounds, because the hub aimed at twice the market and moved again after every rise of a third.
- Allowances caused twice as many messages as fees. Each cut left only an eighth for the next rise, stopped the channel's signatures for a round trip, and rewrote
  950 bytes of state. Every phone that came online afterwards repeated that exchange in both directions.
- Idle channels were taken 64 to a shard at each block, in order of alias. That made bursts in the lab. On a real chain it left a channel under the market for an hour.
- Nearly every `busy` came from the limit on small HTLCs: 3,500 refusals by a channel, against 18 by admission control, in a run near the hub's capacity.

## Fewer steps

| Change | Why it is safe |
| --- | --- |
| A cut goes to a quarter of what is due, but not under 64 or four times the peer's use | A lower allowance only protects more |
| A cut in `channel_reestablish` holds at once, unless the peer awaits a revocation | Only a signed HTLC can be repeated. A peer that lies is refused |
| After two rises in a row a hub goes to three times the market | The trigger is unchanged, so a commitment still rests between 1.5 and 4 times the market |
| An update that is not urgent waits for a signature that is lingering | One under the market does not wait |
| The `repricer` starts when the estimate changes. Channels under the market go first, a batch in each step, and the others at 20 batches a second | It no longer waits for a block. On a loaded hub the last channel under the market waits for up to 512 steps |

`rush.toml --scale 0.04 --load 0.8`, with 17,475 payments. The second column is from a draft that cut deeply only in a climbing market.

| | Before | After |
| --- | --- | --- |
| `update_fee`, in all / during the spike | 4,461 / 3,405 | 3,050 / 2,025 |
| `allowance` from the hub / from peers, each with its answer | 4,089 / 5,727 | 880 / 2,189 |
| Rewrites of a channel's slow state at the hub | 4,690 | 2,761 |
| Socket writes by the hub | 88,961 | 83,751 |

That draft made a shallow cut at the first rise, and raised every allowance again when the climb ended. So every cut is now deep, and a rise waits for the peer to use it.

## Small HTLCs

At 30 sat/vB two purchases in three are not worth claiming, and a channel may hold 100,000 sat of those. The payee counts each for two rounds of signatures. The hub counted it for three or four,
because it judged a new offer against HTLCs that would be gone before the payee judged it. Now it leaves those out, and a forward that still does not fit waits for the round under way.
No commitment holds more than before.

This is how many of 1,000 purchases were `busy`, at 50 a second on one channel, in simulated time (`refusedOf` in the channel's tests).

| A round takes | 120 ms | 160 | 240 | 320 | 480 |
| --- | --- | --- | --- | --- | --- |
| Before | 16 | 59 | 166 | 249 | 344 |
| Leaving out settled HTLCs | 3 | 17 | 95 | 183 | 280 |
| Waiting for the round | 2 | 17 | 90 | 177 | 283 |
| Both | 0 | 0 | 14 | 61 | 182 |

## At full size

`rush.toml` cut to 44 s, with 50,000 channels, `--load 0.8 --hub-cores 6` and AVX2. Both sides are one commit, with and without all of the above, in alternating runs.
The host took 110 to 165 s of CPU from the runs with a star, and admission control then refused payments for the rest of the run.

| | Without | With |
| --- | --- | --- |
| Hub CPU per payment, us | 735*, 726*, 699 | 690*, 685, 704 |
| Record bytes per payment | 1,731*, 1,666*, 1,805 | 1,504*, 1,616, 1,618 |
| Peers' CPU per payment, us | 1,963*, 2,157*, 1,613 | 1,840*, 1,599, 1,655 |
| p99 of clear payments, ms | 9,557*, 16,873*, 1,096 | 17,308*, 997, 1,154 |
| p99 of splicing payments, ms | 9,829*, 16,948*, 1,372 | 17,712*, 3,002, 3,995 |
| Drain, s | 27*, 23*, 22 | 26*, 23, 24 |

So the storm was a tenth of the records. **We had guessed that it was also the peers' extra CPU and the long drain, and it was neither.** The hub's medians differ by 5%, but the undisturbed runs show no gain in CPU.
Every run missed its p99.

The payments that are in flight when the run ends take up to 6 s, because all offline phones connect at that moment. In a run of 7,500 channels those were 64 of 65 late payments. In the cut file they
are about 1% of the splicing class, which probably explains why its p99 swings between 1.4 and 4 s. We did not confirm that. The storm of connections, and the drain, have [their own entry](reconnecting-crowd.md).

## What failed, or was not built

- **Signing during an unanswered cut, whenever at most 200,000 sat was in flight,** lost money. A peer that never answered kept its 483 outputs, paid itself 190,000 sat through the hub, and then
  bloated the commitment. The wait had also been what forced an answer. Only a phone's own payments now go ahead. The runs above had the faulty rule.
- **A key of its own for the allowance** was not built. With one cut in a spike it would save about 4% of the record bytes and 0.3% of the CPU, and it needs a second row for each channel.
- **More `paused` refusals since 0.3.0** could not be reproduced. On a cut rush, 0.3.0 had 69 and 61, the commit under suspicion 70 and 75, and this code 59 twice.

## What is left in the channel, the switch and the shard

These are shares of the hub's CPU in the run of 685 us. The curve is 34%, sending 10% and the poller 7%. Reading a channel's messages is 4.9%, advancing it 4.7%, saving 2.8%, prefetching 2.8%, mail 2.5% and the services 1.7%.
Allocation is 2.6%, and the collector 1.2%. A payment takes about two rounds, which is the protocol's floor unless payments share one. The peers' profile is as flat: their curve is 23%, and nothing else in these packages reaches 6%.

Three small things were removed. Each is credited by its share of a profile, and was not timed alone.

| | Was |
| --- | --- |
| `TCP_INFO` for each read after a pause. It is now asked only when a payment is offered, at most once in 1.5 s | 1.2% of the hub's CPU |
| A buffer on the stack that the longer HTLC scripts had outgrown | 6 of 26 kB allocated for each payment |
| A scan for expired parts at each block, which sorted each shard's recent writes | 1.2% on `saturate.toml` |
