# What is left of the transport's cost

## The problem

Peers' connections took 113 us of a payment's 500: 61 in the kernel, 26 in Noise, encoding and the poller, and 26 in handshakes and pongs. The aim was half. **We removed about 7 us, and found no design that gets the rest over TCP.**

## Every packet of a payment

The hub's writes, counted by their messages in the traffic of `rush.toml` with no settlement (`--scale 0.1 --load 1.2`). It reads about as many.

| | For a payment | Who waits for it |
| --- | --- | --- |
| A revocation and a signature | 0.96 | The payer must revoke before the hub can forward |
| An HTLC and a signature, sometimes with a revocation | 0.74 | The payee |
| A revocation alone | 0.62 | The payee keeps its preimage until the hub's old commitment is void |
| A preimage | 0.95 | The payer |
| A signature alone | 0.05 | Whoever wants a settled payment removed |
| `init`, `channel_reestablish`, and `channel_ready` for a channel that was never used | 0.21, and 0.08 for act two | The phone that connects |
| Pongs | 0.58 | See below |

So 3.3 of the 4.2 are the flights that BOLT 2 needs, less those that busy merchants share.

## Pings

We logged each ping's cause. [The earlier count](pings.md) had put the first two rows down to payees.

| Cause | Before | After |
| --- | --- | --- |
| A payer on a quiet link begins to expect an outcome, or its second of quiet ends, while a signature is on its way | 0.19 | 0 |
| A phone times a new link, because its dial took over 400 ms with all three round trips and the wait at the door | 0.12 | 0 |
| A preimage or a revocation is unanswered | 0.16 | 0.18 |
| A second of quiet while a payment is expected | 0.09 | 0.11 |
| **All** | **0.58** | **0.32** |

A signature's revocation is certain to come, and is already watched. The handshake's own round trip is a better sample than the whole dial. A ping costs the hub a read and a write, or about 14 us, so this saves about 4 us a payment, by arithmetic.
A payer that was idle now doubts a silent machine about 0.15 s later, as one that had been active already did. In `silent-machine.toml --scale 0.15`, against the hub of 0.5.0, the payments that a freeze, a partition and a kill hit had p99s of 1.7, 1.3 and 0.8 s, against 1.8, 1.3 and 0.9 before.

The plan was to space the pings of payees while the hub is busy. That could save 2 us more, but a machine that fails at the peak would be left seconds later, and the aim for those payments is 2 s. It was not built.

## Cache misses

At full size three instructions waited for memory: the library's copy of each direction's key, and the link's route to its shard. They were 3.3 us of a payment. Each is now loaded during the system call or the encoding before it.
A small run has them in its cache, so the gain is not measured.

## Costed and not built

| | At most | Why not |
| --- | --- | --- |
| Another congestion control, or other socket options | Under 1 us | In a profile of the kernel, BBR is 3% of a send. Two thirds of a send is the receiver's half of TCP, which loopback charges to the sender. A real hub pays that for what it receives |
| Fewer bare acknowledgements | | [It failed before](sessions.md#what-did-not-pay). The lab also adds its delay above TCP, so it cannot show what a real link would do |
| Reads that find nothing | 0 | A short read is already trusted, and a socket is read only after its event |
| One Noise frame for the messages of a write | 2.5 us | A write has 1.5 messages. It needs a feature bit and a second framing |
| `init` in one write with `channel_reestablish` | 0.7 us | The phone's answer would wait for a gate |
| Resuming a session with no curve operation | 5.4 us, and a write | Whoever had read a hub's memory could then pose as its phones, and read their later sessions. BOLT 8's fresh keys rule out both. With one fresh exchange to keep that, half of the gain is left |
| Datagrams | 28 us | It is the only large item, and we would own loss recovery, congestion and spoofing. No trial was made |
