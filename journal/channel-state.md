# How a channel is kept

**Problem.** A channel changes up to 50 times a second, each change is copied to three disks before anything is sent, and with
three candidates every commitment exists four times. lnd writes about 200 kB per forwarded payment, partly because it stores
whole commitments. LDK keeps two stores per channel that have drifted apart, and resend flags that have missed a path twice.

These were weighed on paper, from those nodes' code and bugs. Only the last was built.

| Option | Written per round | Trouble |
| --- | --- | --- |
| Each commitment with its HTLCs | Every HTLC, for each side and funding | Grows with both load and candidates |
| Each HTLC once, with a state that moves through ten values | Every HTLC in motion, four times in its life | The states must be kept in step with the logs |
| Each HTLC once, with its place in a log; a commitment is two counts | The counts, and the HTLCs that were added or removed | A commitment has to be computed: one pass over the live HTLCs |

**Consequences that we liked.**

- A candidate is two balance deltas and a list of signatures. Nothing else knows that there are several fundings.
- Nothing is stored for retransmission. The peer's numbers select a stretch of our log, and it is signed again for the fundings
  that are open then, which is what hazard 27 asks for.
- A restart and a disconnection are one function. Everything is saved as it changes, the peer's unsigned updates too, and both
  paths then cut the logs back to what is signed. We first meant to keep unsigned updates off the disk, and dropped that on seeing
  that a removal which is taken back has to be rewritten in any case: its place in the log is used again.
- The two events that must happen exactly once, "forward this" and "fail this upstream", both fall on the peer's revocation,
  so they are in the record that stores it.

**Straight-line code, batched anyway.** The design asked for a state machine that returns "signatures to make or check". A
commitment needs two dependent batches, keys and then signatures, so every handler would have been cut in three, with the state in
between stored somewhere. Instead a channel calls `Wait` on a shared batch, and coroutines let the other channels run up to the same
point. It stays deterministic. See [curve.md](curve.md) for the cost.

**A protocol error costs the connection, not the channel.** BOLT 2 allows either almost everywhere. Disconnecting takes back all that
is unsigned, so it is always safe, and several of the hazards are honest channels closed over a race. The cost is that a peer
which keeps sending the same bad signature loops until an HTLC nears expiry or the operator closes it.

**Reserves are capped at 100,000 sat.** The workloads size each end of a channel for its own outflow, so a merchant's 50 million
can face the hub's 600 million, and 1% of that is more than the merchant's margin. For the same reason reserves between our own nodes
do not grow with a splice. With other nodes we keep the higher of the old reserve and 1%, and hold them to the lower (hazard 52).

**Fee updates ride on payments.** A fee spike would otherwise cost 50,000 channels a round each at once. A change of over a quarter
goes out with the next commitment that is signed anyway. Only a channel below half the market is woken, 64 per shard per block.

**Still wasteful.** A forwarded onion is stored three times: on the incoming channel until it is irrevocable, in the letter to the
other shard, and on the outgoing channel until it is acknowledged. That is 4.1 kB per payment per replica.

[what-a-channel-stores.md](what-a-channel-stores.md) has what was done about that, and about unsigned updates.
