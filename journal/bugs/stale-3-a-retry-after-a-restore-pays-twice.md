# stale-3, suspects-18, steward-2 to steward-5: a restored node forgot what its wallet had paid

stale-3 was a known issue of 0.4.0. suspects-18 was found by the model that tested suspected losses.

**How it showed.** After `recover`, a retried withdrawal or opening was made again, and a debt in the backup was paid again. A hub's balance lacked a channel that it had funded since its backup, and did not say so (suspects-18).

**Cause.** Only the lost state had the keys. But the wallet reads its own transactions from the chain and the mempool, and drew nothing from those that it had not made.

**Fix.** It keeps their outputs for 4,032 blocks (`wallet/lostoutputs.go`).

- A withdrawal under an unknown key is `outcome_unknown` if one has its address and amount. So is an opening with a push, if one has its capacity.
- A repayment's transaction [names its debt](#naming-a-debt). A debt is dropped, with an error in the log, if an earlier funding names it.
- The balance is `incomplete` while one that may be a funding is unspent.

**Tests.** `TestAWithdrawalThatIsRetriedAfterARecoveryIsNotMadeAgain`, `TestAnOpeningThatIsRetriedAfterARecoveryPushesNothingAgain`, `TestARestoredHubPaysADebtOnce` and `TestARestoredHubsBalanceIsIncompleteWhileAYoungerChannelsPeerIsAway`.

**Cost.** After a restore, a new request that equals a lost one must differ by a satoshi. A repayment's channel is up to 999 sat larger, and anyone can tell its transaction for a repayment.
Anyone can also tell a marked withdrawal for one of spliced's. Format 8 has a table and its fields for this.

**A wrong turn.** The first version also refused a second withdrawal of `all` by a wallet from its seed, which an older test does. Emptying the wallet is what such a restore is often for.

**What was rejected.**

- A generation in the attempt token. A retry and a new request both begin with `"first"`.
- Signing a withdrawal with its key in the nonce. That would be exact, but needs a signer of our own, and misses what 0.4.0 sent.
- Withholding a debt after any lost funding that is large enough. A busy hub would then withhold them all.

## Keysends

A keysend leaves nothing on chain, and a preimage that came from the key alone [could be stolen by a peer that has seen it](known-1-keysend-preimage-after-a-restore.md). We first judged that this left no fix.
But half a preimage is enough for each purpose. One half is now a tag that comes from the request, and the other is salted. The payee stores the tags that it was paid, and refuses a repeat with a cause, which the payer reports as `unknown`.
`TestAKeysendThatIsRetriedAfterARecoveryIsNotPaidAgain` shows it.

It costs the payee a hash for each keysend, and a row of 26 bytes for each that had a key. Against a peer that saw the first payment, the repeat's preimage has 128 secret bits. Both ends need format 8.

At first only the shard of the hash looked at the tag, and it could keep only its own tags. So a payee of several shards took most repeats. A tagged keysend now goes by the shard of its tag,
which passes on only the first hash that it sees (`htlcswitch/keysendtag.go`). See `TestAPayeeOfSeveralShardsRefusesAKeysendThatIsRetriedAfterARecovery`.
That costs one more letter, and needs that shard to be up. The tag is stored before the payment is taken. So if the hash's shard then refuses it and its payer is restored, the retry reads `unknown` though nothing was paid.

## What an attack on the fix found

These were found by the model that tested restores and debts.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| steward-3 | A push that the backup had as a queued splice was repaid twice. It became a debt only after the start, under a new alias, so it was neither marked nor given the same digits | The digits come from the payment hash, and whatever a stale channel leaves is marked. Any other debt is checked from its own height, which covers an unnoticed restore | `TestAPushThatTheBackupHasAsASpliceIsRepaidOnce` |
| steward-2 | A payee's note was paid twice by directories from before `cluster finalize`. They read the lost fundings when they could not list them, and later took the empty list for proof | The wallet stores the height from which the list is whole, and leaves an older note to the operator | `TestANoteGetsNothingIfARestoredHubHasReadItsRepayment` |
| Its first lead | The digits alone let one lost funding in a thousand pass for a repayment, so a busy hub would have dropped most debts | The lock time. Only a channel of a transaction that repays somebody can now match: about once in 10^8 if that has one repayment, and once in 10^3 if it has dozens | `TestNoOtherLostFundingPassesForARepayment` |
| Its second lead | A shard that went back alone repaid a debt, since the wallet had lost nothing | The wallet lists its own repayments too. At first it kept one that a reorg had undone, and dropped the debt, which the script of suspects-6 caught | `TestAShardThatGoesBackAlonePaysADebtOnce` |
| steward-5 | A deposed leader logged that a sound hub was stale, for a record that was never committed | That line, and every complaint about a peer, follows the commit | `TestAProofIsLoggedOnlyOnceItIsCommitted` |
| steward-4 | A lost withdrawal to a P2WSH address keeps the balance `incomplete` | We first saw none, since the output has the same bytes as a funding. But the inputs need not: they now have a sequence of their own. An unmarked one of 0.4.0 may really be a funding, so `incomplete` is the true answer there | `TestALostWithdrawalToAScriptIsTakenForNoChannel` |

## A retry that spans the recovery

A client that kept retrying was told `outcome_unknown` while the node was halted, and was then paid a second time. The halted shard now binds such a key to no request (`Switch.DoubtKey`), so that answer stays.
It covers keysends to any payee and payments to a Lightning address. See `TestAKeysendThatIsRetriedAcrossARecoveryIsNeverSent` and `TestAPaymentToAnAddressThatIsRetriedAcrossARecoveryGetsNoSecondInvoice`.
It costs a payment that was first asked for during the halt a new key, and needs format 8.

## Naming a debt

At first each debt set six bits of its funding's lock time. A funding of dozens of repayments had every bit set, and passed for any debt whose three digits one of its capacities had. Two debts of one amount to one peer also matched once in 997.

The repaying channels now come first in their transaction, and an `OP_RETURN` output has four bytes for each, from the peer, the amount and the debt's alias or payment hash (`wallet/repayments.go`). A lost repayment passes for another once in 2^32.
A debt from before format 8 is named by its peer, its amount and the digits. See `TestAFullFundingOfRepaymentsPassesForNoOtherDebt`, which replaces the expected failure.

It costs 11 vB, and 4 for each debt. A funding holds at most 20 repayments, since more would not relay. Format 8 has three more fields.

## What remained in 0.6.0

**No fix is possible for a key that first returns after `recover`**, unless somebody else has kept it (`TestOpenBugAPaymentToAnAddressThatIsRetriedAfterARecoveryIsMadeAgain`). The disk and the request have the same bytes whether the lost state paid under that key or never saw it,
and one must be refused while the other must be paid. A Lightning address's server gives a new invoice at each call, and LNURL has no field by which it would know a repeat. Another implementation or an earlier release keeps no keysend's tag.

One narrower cure was built as a prototype, and dropped. The phone put a tag of its key in the trampoline onion, and a hub of one shard relayed only the first hash that it saw with that tag. A phone then paid two invoices under one key, with a restore between them.
The hub refused the second in one scene of four, where both went by its trampoline. Both were paid if the payee was the hub's own customer, if only the second invoice had a usable hint, or if the phone's new channel was with the payee.
To cover hints too, every payment to an address would have to go by the trampoline at its higher price, or every forward would need a tag and a visit to that tag's shard. Neither was built. Neither helps a hub that pays, or a phone whose next channel is with another node.

**A withdrawal whose lost transaction is in neither a block nor the server's mempool is repeated** where [the later rule](#a-key-with-no-history-after-060) does not reach, and both can be mined if the repeat takes other coins (`TestOpenBugAWithdrawalThatOnlyAMinerHasIsRepeatedAfterARecovery`).
The disk, the chain and the request are the same as for a new withdrawal, so it cannot be refused. The only other cure is to make the two conflict. That was built: a withdrawal after a restore spent every free coin, and that test then passed.
But a withdrawal under another key did the same, and so double-spent a lost one whose caller had been told that it was sent (`TestAnotherWithdrawalAfterARecoverySpendsOnlyTheCoinThatItNeeds` failed). It would do that to a customer's lost funding too.
The node cannot tell the two requests apart, so the cure was dropped.

An opening with no push is made again, and costs its fee. The restore has closed the first channel, so its caller still ends with one. The wallet does not see a younger channel that the peer funded, or follow one through a splice.

## A key with no history, after 0.6.0

The two requests do have the same bytes, but both can be refused, since a caller can now say which is new: it names a history. So a restored shard binds no key that it lacks for a keysend, an address or an offer, if the caller chose the key and named no history (`restore/retries.go`).
That lasts for 30 days, or until `Recover` says that the retries have ended. The API only marks the binding, so a node that was never restored pays nothing for it.

**Tests.** `TestAPaymentToAnAddressThatIsRetriedAfterARecoveryGetsNoSecondInvoice` replaces the expected failure. See also `TestAKeyWithNoHistoryNeitherPaysNorFailsLongAfterARecovery`, `TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded`,
and the simulator's `TestARestoredHubCarriesOutNoKeyAgainThatHasNoHistory`, whose seeds `TestAKeyWithNoHistoryIsCaughtBeingCarriedOutTwice` plays without the rule.

At first a keysend went by its own machine's format, so one that had yet to hear of the finalizing left the mark out. It now asks the key's shard first (`TestAMachineHearsTheClustersFormatBeforeItGoesByIt`).

**Cost.** After a restore, a program that sends keys and no history can make none of these payments until its operator or app has ended the wait. It needs format 10.

**Where the rule stops, and why.**

- A wallet from its seed is left out if it runs inside an app (`TestOpenBugAWalletFromItsSeedPaysARetriedAddressAgain`). That is how a user moves to a new phone, whose app has no old keys, and an app of 0.6.0 could not end the wait.
  At first every wallet was. But one that runs as a server has clients that outlast its disk, and an operator to end the wait, so it now has the rule (`TestAServerFromItsSeedPaysNoRetriedAddressAgain`).
- A review that a peer's mere word has begun is left out, or any peer could stop those payments.
- Openings are left out. The chain and the mempool already stop nearly all their repeats, and they are how a restored node gets its channels back.
- Withdrawals were left out at first, for the same reasons. But the repeat that gets through pays twice, and a call with a history or with no key still gets the money out, as the CLI's does. So the rule now has them too (`TestAWithdrawalWithNoHistoryIsNotRepeatedThoughOnlyAMinerHasTheFirst`).

## After an override

An override had been left out, since it may have lost nothing. But it already ends every named token on the same suspicion. Each overridden group now awaits retries as a restored shard does (`halt/override.go`), until the same `recover --retries-ended`.

That showed a hole in the rule for withdrawals. A key is bound on a shard, and its withdrawal is recorded in the control group. A binding outlasts the record if only that group is overridden, or if the backup was taken between a refused try and the one that paid.
So a withdrawal with no history now asks both groups whether they await retries, and is then answered only from the wallet's record. A keysend whose binding has lasted also reads `unknown` if it fails.

**Tests.** `TestAKeyWithNoHistoryIsUnknownAfterAnOverride` and `TestAWithdrawalWithNoHistoryIsNotRepeatedIfOnlyTheWalletHasLostIt`.

**Cost.** The wait follows an override that lost nothing too, and needs format 10. A withdrawal with a key and no history makes two more reads.
