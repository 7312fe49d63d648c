# Fixed keys

## The problem

A payment in the rush took 42 curve operations on the hub, and 21 of them only derived keys. BOLT 3 gives every commitment four new keys, and each side
also computes and checks a per-commitment point. Lightning chose that over revocation by hash for smaller scripts, which matter only in a force-close.

## The design

Between two of our nodes, commitments use the basepoints, and a penalty needs our signature and the old secret. [The protocol](../docs/internals/protocol.md#fixed-keys) has the scripts.

| Choice | Why |
| --- | --- |
| The secret is checked inside BOLT 3's penalty branch | The first prototype let the hash select the branch. A payer could announce the hash of the empty string, and make its peer's spends invalid |
| The penalty keeps its own key | Reusing the HTLC key would save 20 of the 24 extra bytes. But a commitment's owner knows its own secret, and holds that key's signature on its HTLC-success transaction. It could take an HTLC with no preimage |
| The hash travels in the point's field, with its own first byte | No message or stored record changes its layout, and whoever has a commitment's "point" knows its scheme |
| Each side moves at a commitment number | Moving at a splice needs both schemes for one commitment while candidates are open, and most phones seldom splice |
| A feature bit beside the claim window's, and no `channel_type` | New and open channels then follow one rule. A peer that drops only the window's bit is still served, and its plain HTLCs are failed as before |
| Prices use the heavier claim on every channel | One price is simpler than two. The least HTLC that is worth claiming rose by 2.2%, and the least that is worth a penalty by a tenth |

## What it gains by itself

One binary, with and without the feature, ran side by side on a quiet host of 32 cores with AVX2. Each hub had two cores and six shards. There were six rounds, and every audit was exact.
The workloads and scripts are in [the trial's patch](htlc-signatures.patch). These are small runs, and do not replace one at full size.

| For one payment | Curve jobs for keys | Hub CPU, us | Ratio, median and range | Peers' ratio |
| --- | --- | --- | --- | --- |
| The rush cut to 22 s, scale 0.1, `load` 1.6 | 20.8 to 0 | 1,301 to 1,114 | 0.85 (0.83 to 0.90) | 0.86 |
| `saturate.toml` cut to 16 s, scale 0.003 | 5.1 to 0 | 423 to 336 | 0.80 (0.77 to 0.87) | 0.90 |
| Three candidates on every channel, scale 0.0024 | 4.0 to 0 | 601 to 593 | 0.98 (0.98 to 1.03) | |

In the last row the hub's cores were 90% busy with or without the change, and it spent what it saved on more commitments.
Signing and checking a commitment now wait for the curve once where they waited twice, and a revocation does not wait at all.

**There was little left to cache.** We keep the hash of each revocation key for the channel's life. All that remains of preparing a commitment's scripts is 0.6% of the hub in the rush, and each
script holds the commitment's own hash. HTLC signatures were already checked against [tables of the basepoint](busy-keys.md). A first version replaced that by the plain check, which would have lost those tables.

## Each rule, and what fails without it

Each was removed in turn from the finished code.

| Without | The simulator's failing seeds | Scripted test that fails |
| --- | --- | --- |
| Storing our own cutover | 5 of 6, `openings` | Not tried |
| Retransmitting a point as it was | 3 of 6, `openings` | Not tried |
| Waiting for the peer's bit | 3 of 6, `openings` | Not tried |
| Storing a close's revocation hash | 2 of 12, `lost-closes` | Not tried |
| Using the peer's cutover for a revoked commitment | 1 of 12, `lost-closes` | `TestARevokedCommitmentIsPunishedOnEitherSideOfTheCutover` |
| Trying both schemes after a restore from the seed | 3 of 12, `lost-closes` | `TestANewChannelAfterARestoreKeepsTheOldBackupAndHasNewSecrets` |
| The same on a stale disk, by `to_local` | 4 of 40, `lost-closes` | `TestADiskFromBeforeTheCutoverSweepsItsOwnLaterCommitment` |
| The same after a lost splice, or by an HTLC's spend | Not tried | The same test |
| The same by the peer's signatures | Not tried | `TestADiskFromBeforeTheCutoverTakesThePeersSignaturesForItsHTLCs` |
| Taking a hash as the point of a commitment that a stale disk lacks | None of 64 | `TestARestoredPhoneTakesBackAPaymentThatFails` |
| Reading a preimage by its position | Its thieves cannot choose their hashes | `TestThePenaltysSecretIsNotTakenForAPreimage` |
| Reading a payment hash by its position | The same | `TestARevocationHashDoesNotNameAnHTLC` |
| Allowing for the longer penalty witness | Not tried | `TestAStaleHubForceClosesOnlyOnceTheRiskIsAccepted` |
| Allowing for the longer script in the index of strays | Not tried | `TestAllThatAPeerHidesBehindItsPointIsAPossibleLoss` |

At first the simulator passed without either way of trying both schemes. It had never required a restored node to sweep a commitment of its own, so we added the corner `lost-closes`.
