# Leaving a settled payment until the next

## The problem

A payment took about five commitments on the hub, and nearly all its costs follow that count. Two in four on a channel only remove a payment that is already settled.
[Lingering](when-to-sign.md) merges those with the next payment's, but only in a stream and for 1.5 s. A phone that is suspended with an HTLC
left must be woken, or its channel closes. A phone in `harbor.toml` pays every few seconds, so most never lingered.

## The options

| Rule | |
| --- | --- |
| Wait longer for everybody | Built, as a phone that claims the foreground falsely. On `pockets.toml` at scale 0.02 it took 2,515 wakes against 2,095, and closed no channel |
| Trust a connection that has lived long | Not built. It finds servers, but the phones have most of the commitments to save |
| Fit the wait to the channel's rate of payments | Not built. No rate says when a phone goes into a pocket, and a fixed 5 s already saves nearly what 60 s does |
| Learn whether this phone gets suspended | Not built. It learns by being caught, and a phone that is lost is caught once |
| **The node says that it will not stop without notice** | Chosen. Only the app knows its platform |

The claim rides on each `commitment_signed`, so an end takes it back for nothing, and by `hurry` when it has nothing to sign. It is not stored.

**The lab's figures now depend on it.** Its merchants make the claim. So do its phones, in a workload that always lets them finish before they leave, and in no
other. `--no-foreground` measures a fleet of apps that never make it. The simulator's phones make it and are stopped all the same.

## How long

`harbor.toml` outside its rush, with no splices, for 110 s at scale 0.02 and `load` 2. These are counts for one payment, which do not drift.

| Wait | Commitments | Curve jobs | Record bytes |
| --- | --- | --- | --- |
| None | 5.02 | 37.6 | 1,253 |
| 5 s | 3.94 | 32.6 | 1,165 |
| 20 s (d923a69) | 3.86 | 32.2 | 1,164 |
| 60 s, for any sum and any number of HTLCs | 3.84 | 32.1 | 1,163 |

We kept 10 s, since real phones pay less often than these. The limits on the sum and the number cost nothing, and keep most of a balance spendable.

**We hoped for half, and got a quarter.** A payment that shares no commitment needs two on each of its two channels, and that is where this ends. The jobs fall by
less, a seventh, because a settled HTLC now rides in later commitments and is signed for again. The rest would have to come from making payments wait for each other, which
[lost](when-to-sign.md#a-tick-for-each-channel).

## What it gains by itself

One binary with and without `--no-foreground`, scale 0.15 and three hub cores, on a machine whose speed drifts by more than these differences. One run each, with 20 s.

| | Commitments | Hub, us | Peers, us | p50, ms | Longest pause, ms |
| --- | --- | --- | --- | --- | --- |
| `rush.toml` cut to 22 s, `load` 1.5 | 5.08 to 3.74 | 790 to 737 | 1,243 to 1,188 | 402 to 396 | |
| `rush.toml`, `load` 1.2 | 5.30 to 3.98 | 1,090 to 946 | 1,456 to 1,279 | 375 to 371 | 337 to 344 |

Full channels gain nothing. `pockets.toml` passes, and only its merchants stay.

## What went wrong

- A payment that was refused as `busy` for staying money did not advance its channel, so nothing ended the wait. A test found it.
- When both ends signed at once to end a wait, it took three commitments. Now the end that owes only an answer lets the other go first.
- A hub would have sold a second channel to a wallet whose first had the money, still staying. That was found by reading.
- At first a channel stayed between the rounds of a splice. `restart-storm.toml` at scale 0.35, which bumps 2,450 splices at once, then had pauses of 2.1 s, over its limit. Now nothing
  stays on a channel that is being spliced (d03c3c4). In that file's first 50 s the longest pause is 769 ms, and 859 with `--no-foreground`. In the whole file it is 1,122 and 1,197 ms.
  Both miss its p99 on our one machine, at 1.2 to 1.4 s.

A hub that fails over has more HTLCs to finish: up to three commitments for each channel that was staying, as its peer returns.
