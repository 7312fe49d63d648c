# rollback-1 and rollback-2: two phones after a vault's rollback

rollback-2 is fixed, and rollback-1 is open. Each needs a rollback that loses a restore, and an old phone that has not learnt of that restore.

## rollback-2: the new phone overwrote the old one

A tester found this in the fix of tvault-2, by which a claim never gave way to an ancestor. The new phone took every head of the old one for a loss, even one that was written after the rollback with the hub's agreement, and refilled the vault with its own older rows.

We first listed it as costing only fees, and a later tester showed otherwise in 2 of 2 runs (tlast-1). The old phone force-closed while its hub and chain server were out of reach, and the vault acknowledged that.
The new phone overwrote that head, frozen channel included, and revoked the commitment in two payments. At its next start the old phone broadcast it, and the hub took the balance.

**The rule now** is that a device writes only on a head whose records it has. A claim stores, with each ancestor, the last record that it has inherited, and a head beyond that supersedes it as a stranger's would.
So the vault's chain is never rewritten by us, and what it holds has the record behind every effect that has left since the rollback. It is the rule that two copies of one directory already followed.

| Option | Why not |
| --- | --- |
| Give way only to a head with a frozen channel | It saves the balance, and still overwrites confirmed invoices and idempotency keys |
| Give way only if the old phone has revoked a commitment since | The same, and a close revokes nothing |
| Give way only if the old phone has let out something that binds it | It would let the new phone win when the old one has merely woken. But an effect can leave with no new entry, as a recalled commitment does when the hub confirms it, so the header cannot say this without another write and another state |
| Have the old phone begin nothing until the hub confirms it, and overwrite its heads until then | A close at an HTLC's last call, and a withdrawal that was waiting, still leave |

**The price.** If the old phone writes first, it wins even when the new one has used the channel. A tester's scene for tvault-1 also asked that the new phone get the wallet back, and now fails on that point, though no revoked commitment is published.
The hub closed the channel in that scene under either rule. What is lost besides is the new phone's history, which the vault had lost and which that phone can still show. A lying vault can also supersede the new phone, with a write of the old one that it had turned away. It could always stop a phone.

Tests: `TestASuccessorOverwritesNothingThatWasConfirmedAfterARollback`, which fails without the bound, and `TestADeviceRefillsAVaultThatHasGoneBackToAnyOfItsAncestors`.

## rollback-1: the old phone goes on

The vault was the only record of the new claim, so the old phone finds its own head and goes on. Its commitments wait for the hub, but a withdrawal has no such witness, and is [given up](#the-withdrawal-that-was-waiting).

**The forfeiture had a mirror image here.** The new phone's close is acknowledged, unseen, and lost with the rollback, and the old phone revokes that commitment. No entry can tell the old phone.

Our first answer was that a run repeats no acknowledged transaction until the vault has answered it, or has been silent for 5 s (`TestACloseThatTheVaultHasLostIsNotRepeatedOnceAnotherDeviceHasTheWallet`).
We wrote that the loss then needed a vault out of reach, and that was wrong. Both chain clients keep a transaction until a server takes it. So a phone that has only lost its signal, or starts without one, publishes as soon as it has one again.

The revocation has to be stopped instead, and the hub can be the witness: without `accept_risk`, a restored phone closes only after the hub has confirmed it. It leaves its claim and that claim's ancestors in its peer storage.
A device that gets back a backup from a claim which has branched off its own past freezes the channels that this names, and asks the hub to close. The hub cannot forge one, an ancestor's is no branch, and a replay names no later channel.
The price is a close in the one case where the old phone used to go on: the new one had been online, and had neither paid nor closed. Nobody can tell that case from the loss. `TestTheOldDeviceRevokesNoCloseThatARollbackHasLost`.

| Option | Why not |
| --- | --- |
| Close every channel after a declared rollback | One restore of the vault's database would close the channels of all its users |
| Hold each broadcast for a fresh answer of the vault | It misses what the chain client has queued, and a dead vault must not stop a close that has a deadline |
| Have the old phone give way to the hub's word | It has superseded the new one by then, since it dials only after its first write. Nobody would have the wallet |

**What remains.** A hub can withhold the backup. And two copies of one directory share a claim, so the backup does not tell them apart. [A copy that shows as one](#a-copy-that-meets-a-rollback) now stops by itself.
That would take a new backup in every run of every phone, which is a write on the hub for each connection.

## An old copy's changes were overwritten too

"Whose records it has" was judged by their numbers. A copy of the directory that is as old as the rollback counts on from there, so the original, or its successor, took the copy's new head for an old one of its own.
Records are now numbered no lower than the clock, in microseconds. What a copy writes after the rollback is then beyond all that was lost, unless its clock is behind by that much. No error of a clock can supersede a lone phone.
An exact test would need a row for every run, shipped to successors and pruned somehow. `TestNothingIsOverwrittenThatAnOldCopyWasConfirmedAfterARollback`.

## The simulator's corner `rollbacks`

It reproduced both of those before they were fixed.

| Rule removed | Seeds of 100 that failed |
| --- | --- |
| A successor writes only over what it has inherited | 38 |
| Records are numbered by the clock | 9 |
| A backup from a branch stops the channel | 3 |
| A restored channel is `Unconfirmed` | 7 |

The first check only looked for lost invoices, and passed 100 seeds without the clock. It now also fails any write by a superseded device but the first after a rollback.
A first sweep had 3 failures in 400 seeds, all of the listed kind: a replayed state with a plain HTLC at its last call, and no hub in reach. That case alone is excused.

## The backup may never arrive (tphone-1)

A tester showed two ways to forfeit the balance to an honest hub, each in 2 of 2 runs. The new phone's only connection carries the hub's `channel_reestablish`, which confirms it, and breaks before the phone's backup has arrived. Or it never connects, and its user closes with `accept_risk`.
The rest is as above: the close is unseen, the vault loses it with the restore, and the old phone is paid.

**The first is fixed.** A restored channel is `Unwitnessed` until the hub has answered an `ask_height` that followed the backup. The answers name no question, so they are counted, or one to an earlier question would pass.
A force-close is accepted meanwhile, and its commitment waits. `TestNoCloseIsLetOutBeforeTheHubHasHeardOfTheRestore` fails without that, and the corner `rollbacks` has the scene.

| Option | Why not |
| --- | --- |
| Keep the channel `Unconfirmed` for longer | A revocation ends that too, and the hub can sign before it has read the backup. It would also refuse a close for one round trip after the channel shows as online |
| Wait for the hub to give the backup back | That takes a second connection |
| Wait for a pong | The link answers a ping before the shard has stored what came before it |

**The second remains** (`TestOpenBugTheOldDeviceRevokesACloseAtTheUsersRisk`). The vault has forgotten the new phone, and neither the hub nor the chain has heard of it, so the old phone sees exactly what it would with no restore.
Only the options in the table above could stop it. The same goes for a close at an HTLC's last call, and for a hub that is not spliced and never got the backup.

## A copy that meets a rollback

Each header has the imprint of the directory that wrote it. So a device that finds its own claim's head, after a rollback, under another imprint is a copy that the vault has not heard from since. Its original may have closed unseen.
It now stops its channels as for a branch, revokes nothing, and has the hub close. `TestACopyRevokesNoCloseThatARollbackHasLost` fails without that, the corner `rollbacks` has the scene, and `TestACopyThatMeetsARollbackHasItsHubClose` plays it on the programs.

It costs a close when a wallet's only directory was moved after the state to which its vault goes back.

The first build also closed the channel of a wallet that was moved together with its embedded vault, which takes any copy of its files for a rollback. `TestStoredKeepers` does just that, and failed.
So a head now says when a copy is the only reason, and that stops no channel. PostgreSQL never says so, and mainnet needs PostgreSQL.

**What remains.** A snapshot of a whole disk has the original's imprint (`TestOpenBugASnapshotRevokesACloseThatARollbackHasLost`). And a rollback to the copy's very head shows nothing if it is not declared, or only as an embedded vault's move.

## The withdrawal that was waiting

A phone stored a withdrawal, and was lost before its vault had that. Its user restored it, and withdrew again. After the rollback the old phone ran, and sent the first one too. [The script](scripts/rollback-1.py) shows the old phone send it on the real programs.

**Fix** (`shipping/withhold.go`). When a phone finds that its vault has lost entries, its wallet gives up each withdrawal that the vault never had and that has waited for 5 s, or since an earlier run. That is stored before the vault is written to, since the write ends the only sign.
The key then answers `outcome_unknown`, which is true whatever another device has done. The coins are free again.

The lead was to hold such a broadcast until the hub's backup names no branch. That needs a hub, and a way to end the hold:

| Then | Why not |
| --- | --- |
| Keep it | Its coins, with their change, are locked for good, and no call cancels a withdrawal |
| Forget it, and call it rejected | The disk stores an acknowledgement up to 100 ms after the broadcast that it releases, so it can still be mined |
| Spend its coins back to the wallet | If it has left after all, that could replace a payment which its caller was told of |

**Tests.** `TestAReplacedDeviceSendsNoWithdrawalThatWasWaiting`, `TestAWithdrawalThatFindsARollbackAtOnceIsSent` and `TestAWithheldWithdrawalIsUnknownAndFreesItsCoins`.

**Cost.** A wallet's only phone also gives up a withdrawal that waited through its vault's restore.

**What remains.** A rollback that is not declared, and goes back exactly to the old phone's head, shows nothing. The old phone's other waiting effects still leave, such as the funding of its own channel (`TestOpenBugAReplacedDeviceActsAfterARollback`).
