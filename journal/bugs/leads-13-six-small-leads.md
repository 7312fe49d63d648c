# leads-13: three errors in the export, a payment that stays `unknown`, a child that is never bumped, and a muster that skips a shard

**Found by** the model that tried the other testers' leads.

## An old disk books its sweep as a deposit

**How it showed.** A phone swept a close and went back to an older disk. Its export had 500,000 sat as a fee, and 498,446 as a deposit.

**Cause.** A sweep was known by the close's address, and the old disk had drawn another.

**Fix.** The wallet's row says whether it pays a change address. No payer is given one, so a spend of the close that pays one is a sweep.
A row's lack of `Deposits` would not do as the sign: no row of format 5 has any, and a peer may pay us straight from its side of a close.

**Test.** `TestTheSweepOfALostStateBelongsToItsClose`.

**What an upgrade cannot mend.** A row that format 5 stored does not say, and stays a deposit: `TestOpenBugASweepThatAReleaseHasBookedAsADepositStaysOne`.

## A recovered channel is overdrawn

**How it showed.** After a restore from the seed, the channels stood at -499,446 sat for two blocks.

**Cause.** Such a channel has no `open` row. Its money came with the `close` row, two blocks after the sweep had taken it out.

**Fix.** Its `close` row comes with the sweep.

**Test.** `TestARecoveredChannelIsNeverOverdrawn`.

**Cost.** The `close` row of a channel that was recovered earlier moves back to its sweep's time.

**A second fix.** A penalty, or a close that paid more than an old disk knew of, overdrew its channel in the same way. The present balance will not do as the measure, since it can change and would rewrite a closed period.
So the channel stores its balance when such a close is mined. What a sweep brings beyond that has a `close` row at once, and the last row has only the rest. Closes that were mined before the upgrade keep their rows.
`TestAPenaltyNeverOverdrawsItsChannel` and `TestACloseThatPaysMoreThanAnOldDiskKnewOfNeverOverdrawsItsChannel` fail without it.

A payment of ours whose preimage came between the sweep and the last row still took the sum below zero by its own amount. After a penalty the stored balance now leaves out our offers in flight: `TestAPaymentThatSucceedsAfterAPenaltysSweepOverdrawsNothing` fails without that.

## An export across a reorg

**How it showed.** 15 of 1,260 exports among reorgs of one block had a difference of 100,000 sat in the wallet.

**Cause.** The balance and the rows are separate reads, and a reorg came between them.

**Fix.** They are read together, before any row is written, and again if they disagree. A difference that lasts four reads is reported. None of 1,151 exports then had one.

**Test.** `TestAWalletThatChangesUnderTheExportIsReadAgain`.

**Cost.** A wallet with a real difference is read four times.

## A small payment in a close of c30e0fd stays `unknown`

**How it showed.** 200 sat were trimmed from the payer's commitment. With both ends upgraded and connected, the payee had `paid` and the payer `unknown`.

**Cause.** Format 4 stored such a payment as having had its last outcome, so the peer's preimage was ignored.

**Fix.** A close that is loaded marks it as undecided, as later formats do.

**Test.** `TestATrimmedPaymentOfFormat4TakesThePeersWord`.

**What an upgrade cannot mend.** A close that was archived before it has no record left, at either end, and `unknown` is true of it: `TestOpenBugASmallPaymentThatTheFirstReleaseArchivedStaysUnknown`.

## A child is never bumped

**How it showed.** A block took a withdrawal without its child, and fees rose. 8,997,998 sat stayed pending for 200 blocks.

**Cause.** A bump's own `BumpAt` was zero, which meant never.

**Fix.** A child has a height from which it is bumped, and one of format 5 gets that from its age.

**Test.** `TestABumpThatIsLeftBehindIsBumped`.

## A failover as a settlement is ordered leaves out a whole shard

**How it showed.** With machines 80 ms apart, a shard that had just failed over answered the muster after its 2.5 s. Its members waited for the next hour.

**Cause.** The time-out threw late answers away. A shard's new leader also did not know of a muster that the last had taken and not answered.

**Fix.** After 2.5 s the channels that have been named get their settlements, and the muster goes on: it asks the missing shards again, and begins settlements for their answers,
for up to 5 minutes. `RunSettlement` answers once all shards have, or after 10 s.

**Tests.** `TestAShardThatMissesTheMusterGetsItsSettlement`, `TestANewLeaderOfAShardIsAskedAgain`.

**Cost.** While a shard is down, `RunSettlement` takes 10 s, and a settlement may begin after its answer. Repeating the key lists that one too.
