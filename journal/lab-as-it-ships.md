# The lab runs the hub as it ships

## The problem

The lab built its hub with a `node.Config` of its own. Every field that it left out was zero, and zero meant off: no automatic bumps, no
budget, no anchor reserve, no API, no metrics. It chose its own shards and workers too. Nobody had decided any of that. We knew because a hub
with the default reserve failed the audit, which had never seen one. All the published figures were of a hub that no user has.

## The options

| | For | Against |
| --- | --- | --- |
| Copy the defaults into the lab | The least work | It is how the gap arose. Each new setting would reopen it |
| Run the `spliced` binary | Nothing can differ | A power cut must drop unflushed writes, and a partition must be silent. That needs the lab's disk and network linked into the product, or root |
| One assembly, with the hardware passed in | A new setting reaches the lab with no change there | Five fields in `machine.Hardware` that the product leaves zero |

Only the third was built. `internal/daemon` is what was the body of `spliced run`, and the lab makes a real directory with
`config.Default`. The peers share one log and store in a process, so they cannot be whole machines. They take `machine.NodeConfig`.

## What it found at once

**Automatic bumps broke the main workload.** Miners ignore a wave until `mine_s`, so the hub chases it with children up to four times the
market. In the spike of `harbor.toml --scale 0.06` that reached the budget of 2,000,000 sat. The first ordered bump went out at 40.8 sat/vB, and
the second, to 51, was refused: the budget reached 41.12. An automatic bump can also land between the operator's look and its order, which is
then too low. We had expected only the reserve to need a change.

Turning the bumps off for that file would have put the gap back. The operator now does what a person would, and what the refusal says: it
doubles the budget, or outbids the child. The audit holds the hub to the higher rate.

**The hourly timer cannot stay on.** It fires on the hour of the wall clock. A run of five minutes would meet it one time in twelve, and it
would take the requests of members who asked a minute early. It is the one setting of the hub that the lab overrides.

**48 shards cost few bytes.** With 20 s of `harbor.toml --scale 0.06`, a payment wrote 32,664 bytes with 48 shards and 30,821 with 3. At 330
payments a second nearly every record has a flush to itself either way. The host was shared, so its times say nothing. To compare speeds with
an older commit, give both the same `--hub-shards` and `--hub-workers`.

**A blind machine refused payments before it gave up its leads.** With `blind` played for the first time, it refused 238 attempts in 2.5 s, and
the p99 of splicing payments was 2.3 s. The wait before a lead moves began only with the refusals.
It now begins with the first doubt.

## Wrong balances, or no drain?

Two overloaded runs had failed the balances, and nobody could say whether money was wrong. A payment with no answer is not booked, though it
may settle before the channels are read, and the two ends are read at different moments. One such payment made both its channels and the hub's
gain differ.

Skipping the balances after a failed drain would hide a real loss in just the runs most likely to have one. So channels at rest stay exact, and
each other one gets a range from its own unanswered payments and open splices. A millisatoshi outside it is `wrong`. The run fails either way.

`rush.toml --scale 0.06 --load 8 --hub-cores 1`, cut off with 11,447 payments undecided and a bump under way, gave `unfinished`: 1,848 channels
were within their ranges and the other 1,152 exact.
