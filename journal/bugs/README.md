# Bugs

One file for each bug: who found it, how it showed, its cause, the fix and its test. Those that are still open are the
[known issues](../../docs/known-issues.md).

## The bugs of 0.6.0

Each ranked bug of 0.6.0 is fixed unless [the known issues](../../docs/known-issues.md) name it. All 46 of rank 1 that had a script are fixed, though roll-1, oath-1 and grit-2 have a rest in what 0.6.0 left behind.
A bug's own file says whether it was narrowed, given up after an attempt, or not reached.

The models that tested 0.6.0 again named their finds marrow, tapes and warder. Those that tested the fixes named theirs assay, sounder, plumb, reel, prism, quarry, relic, scroll, wrench, reader, sieve and coda. Some earlier bugs are also named reader and sieve.
This table has the last of those finds. [Their leads](leads-0.7.md) have a file of their own.

| State | Bugs |
| --- | --- |
| Fixed | prism-1 to prism-4, prism-6, quarry-1 to quarry-4, relic-2 to relic-5, scroll-1 to scroll-7, seeds-32, seeds-27011307, sieve-1 to sieve-3, wrench-1, wrench-2 |
| Fixed, but for a small rest | coda-1, coda-3, prism-5, relic-1, seeds-4 |
| Ended by undoing the fix that caused them, which opens a rest of arrival-3 again | coda-4, coda-5 |
| Open | coda-2, reader-1, seeds-27012016, seeds-27020167, seeds-27020255, wrench-3, wrench-4 |

## The bugs of 0.4.0

Each ranked bug of 0.4.0 is fixed unless this table names it. Rank 1 is the worst.

| Rank | Bugs | Fixed | Narrowed, and still open | Given up | Not reached |
| --- | --- | --- | --- | --- | --- |
| 1 | 41 | 41 |  |  |  |
| 2 | 122 | 87 | push-1, unlisted-22, relay-1 | unlisted-7, stale-1, stale-3, light-1, known-25, backups-8, servers-16, servers-7, light-2, unlisted-15, reserve-2, known-22, unlisted-4, unlisted-13, manual-6, unlisted-24, manual-5, manual-24, known-4, unlisted-19, known-21, surge-2, unlisted-27, unlisted-29, unlisted-30, unlisted-31, window-3, money-5, known-5, operator-11, unlisted-5, unlisted-8 |  |
| 3 | 67 | 61 |  | payments-4, unlisted-36, unlisted-37, field-5, unlisted-40, manual-17 |  |
| 4 | 63 | 43 |  | seams-1, joints-2, wallet-11, suspects-22, unlisted-28, unlisted-33, unlisted-47, probe-4, vault-5, unlisted-42, unlisted-43, manual-16, manual-18 | unlisted-48, known-10, known-26, flakes-2, flakes-3, flakes-9, unlisted-23 |

A bug is given up if a cure was built and failed or was worse than the bug, or if its file shows that no cure is possible. Many were narrowed first, and only their rest is given up. Most failed cures were small, so a larger design may still work.
A narrowed bug has a rest whose cure nobody has tried. Of those not reached, known-10, known-26 and unlisted-48 could not be reproduced, and unlisted-23 is traced to a lack of CPU.

The models that attacked those fixes named their finds archive, auction, beacon, bidder, bursar, cashier, chandler, cooper, courier, daily, disks, draper, ferry, fringe, fuller, gate, glazier, gleaner, hooper, joiner, keeper, ledger, majority, mason, miller, notary, paths, porter, potter, purse, receipt, restore, saddler, sawyer, scribe, sifter, signal, steward, tally, tanner, thatcher, trails, trust, usher, warden, watch, weaver, witness and wright.
Some earlier bugs have some of those names too. Those that are open are in [the known issues](../../docs/known-issues.md). The report of witness-1 was lost before anybody had fixed or recorded it.

## Every file

| Bug | What happened |
| --- | --- |
| [stale-1 to stale-4](../recovery.md#what-is-left) | what a node still loses or repeats after a restore that it knows of |
| [access-1](access-1-a-frozen-call-pays-after-its-refusal.md) | a call that lay in a frozen machine pays after its key was refused |
| [access-2, suspects-23](access-2-a-pruning-breaks-the-event-stream.md) | event streams after a pruning or a restore |
| [access-3](access-3-old-charges-do-not-lapse.md) | a daily limit stays used up for days |
| [access-4, suspects-32](access-4-one-token-takes-every-lnurl-turn.md) | one silent server stops all payments to Lightning addresses |
| [access-5, access-6, access-8, access-9, replicas-12](access-5-answers-that-deny-what-a-key-did.md) | answers that misstate what a key or a call has done |
| [answers-1](answers-1-a-stream-stalls-unsaid.md) | an event stream goes silent at a machine that is cut off, and never ends |
| [answers-10](answers-10-small-ones-of-the-command-line.md) | `spliced channels` hides alarms, and four smaller faults of the command line |
| [answers-11](answers-11-a-lost-payment-raises-no-alarm.md) | most `loss` rows raise no alarm |
| [answers-12](answers-12-a-close-row-changes-in-a-closed-period.md) | a `close` row changes after its period is over |
| [answers-13](answers-13-zero-and-unwritten-answers.md) | a zero that means the default, and two wrong exit statuses |
| [answers-14](answers-14-a-withdrawal-to-our-own-address.md) | a withdrawal to one of the node's own addresses is in the export only as a fee |
| [answers-15](answers-15-a-lesser-token-has-the-node-dial-without-bound.md) | the `channels` token can have a node store and dial peers without bound |
| [answers-2](answers-2-a-lesser-token-uses-up-keys.md) | the `channels` token can use up the admin's idempotency keys |
| [answers-3](answers-3-busy-after-money-has-moved.md) | calls without a key, and calls that name a channel by its id, can say `busy` after money has moved |
| [answers-4](answers-4-pruning-by-the-wrong-time.md) | pruning deletes an invoice that expired yesterday, and keeps old deposit events |
| [answers-5](answers-5-a-restored-wallet-repeats-an-address.md) | a restored wallet that starts offline gives out an address that has been paid |
| [answers-6](answers-6-a-splice-counts-before-its-lock.md) | the export counts a splice from its first block |
| [answers-7](answers-7-a-stolen-balance-is-booked-as-a-fee.md) | a balance that a close gives the peer is booked as a fee, with no alarm |
| [answers-8](answers-8-a-long-export-gives-up.md) | `spliced export` gives up on a long history, and a repeat does no better |
| [answers-9](answers-9-a-refused-withdrawal-looks-sent.md) | a withdrawal or an opening that the chain server refuses looks as if it had been sent |
| [apps-1](apps-1-unneeded-while-the-hub-calls.md) | `WaitUnneeded` returns while the hub's roll call is unread |
| [apps-10](apps-10-bump-takes-a-splices-money.md) | an unasked bump spends what a queued splice-in keeps |
| [apps-11](apps-11-offline-start-guesses-the-fee.md) | an offline `Start` forgets the market, and prices at 10 sat/vB as if it knew |
| [apps-2](apps-2-slow-greeting.md) | a woken wallet refuses its payment if its server takes over 1 s to greet |
| [apps-3](apps-3-withdrawal-of-spent-coins.md) | a blind node answers `Withdraw` with coins that are long gone, and its key repeats that |
| [apps-4](apps-4-a-channel-accepted-while-blind.md) | a channel that is accepted while the chain server is down is dropped in the catch-up |
| [apps-5](apps-5-offline-start-skips-the-look.md) | a restored wallet that starts offline revokes its own waiting close |
| [apps-6](apps-6-no-wait-after-an-offline-start.md) | after an offline start, calls do not wait for the reading |
| [apps-7](apps-7-future-restore-height.md) | a future `restore_height` cannot be corrected |
| [apps-8](apps-8-three-small-ones.md) | empty flags pass for absent, `WaitOpen` returns while blind, and a hung server holds the start |
| [apps-9](apps-9-short-runs-reread.md) | a wallet with short runs reads the same blocks for ever |
| [archive-1 and archive-2](archive-1-retries-of-all.md) | a restored hub repeated an opening or a withdrawal of `all` |
| [archive-3, archive-4](archive-3-a-push-had-one-receipt-and-no-tag.md) | the receipt of a spliced-in payment did not name its payers |
| [arrival-1](arrival-1-a-woken-wallet-is-never-repaid.md) | a wallet that only wakes never gets what the hub owes it |
| [arrival-2](arrival-2-a-payment-that-two-channels-have-room-for-is-charged.md) | a payment that two channels had room for was charged, or failed |
| [arrival-3](arrival-3-a-purchase-behind-another-brings-no-room.md) | a purchase behind another brought no room |
| [arrival-4](arrival-4-a-payment-just-after-the-start-fails-for-good.md) | a payment just after `Start` failed for good |
| [arrival-5](arrival-5-everything-just-after-the-start-is-a-tenth.md) | just after `Start`, everything was a tenth of the balance |
| [arrival-6](arrival-6-a-new-users-splice-out-waits-without-a-word.md) | a new user's splice-out waited without a word, and nothing woke the phone |
| [arrival-7](arrival-7-a-close-leaves-arriving-money-in-new-channels.md) | a close to an address left arriving money in new channels |
| [arrival-8](arrival-8-a-history-from-the-seed-counts-money-twice.md) | a history from the seed counted money twice |
| [arrival-9](arrival-9-an-upgraded-history-counts-a-repayment-twice.md) | an upgraded wallet's history counted a repayment twice |
| [assay-1](assay-1-an-upgrade-reopens-a-finished-recovery.md) | a node that had recovered under 0.6.0 refused new keys once upgraded |
| [assay-2](assay-2-an-absent-hub-makes-another-close.md) | while one hub was away, a resumed wallet never gave back another's held payment |
| [assay-3](assay-3-an-early-retry-is-paid-twice.md) | a keysend that a resumed phone retried before its hub had answered was paid twice |
| [assay-4](assay-4-a-moved-wallet-is-taken-for-stale.md) | a sealed wallet that was only moved was treated as a stale backup |
| [assay-5](assay-5-an-absent-hub-stops-an-address.md) | while a second hub was away, a resumed wallet's Lightning address gave no invoice |
| [auction-1](auction-1-one-server-is-off.md) | with one server off, a light phone bid under the market |
| [auction-3, auction-4, auction-5, auction-6 and auction-7](auction-3-five-that-stay-open.md) | five that stay open |
| [auction-7 and gleaner-3](auction-7-a-move-counts-the-reserve-twice.md) | the reserve counted the same money once for each shard |
| [backfill-1](backfill-1-no-vote-until-a-full-copy.md) | a machine that was away had no vote until it had copied all the history |
| [backups-1, replicas-1, replicas-4](backups-1-a-start-on-empty-mounts.md) | a directory that served nobody made the real one stale |
| [backups-10, suspects-10, suspects-20, stale-4, shards-4, fringe-1](backups-10-one-stale-disk-in-a-move.md) | the restart rule guessed wrong about mixed disks |
| [backups-2, backups-3, backups-8](backups-2-receipts-were-dropped-at-two-limits.md) | a restored hub dropped the preimage that it needed |
| [backups-4, suspects-4, roots-8 and roots-9](backups-4-a-restored-wallet-replaces-its-own-transactions.md) | a restored wallet double-spent what it had sent |
| [backups-5, fringe-2, fringe-4, replicas-9](backups-5-a-move-to-a-used-host.md) | a mark of an unknown lineage was taken for proof |
| [backups-6, replicas-5](backups-6-a-look-takes-the-mark.md) | a look at a copy made the original stale |
| [backups-7](backups-7-a-restored-node-denies-what-it-has-paid.md) | a restored node finally refused what it had paid |
| [backups-9](backups-9-a-second-restore-misses-deposits.md) | a wallet that had been restored from its seed missed deposits after a second restore |
| [ballot-1](ballot-1-a-bad-block-leaves-rows-out-of-a-copy.md) | a bad block left rows out of a new replica's copy |
| [ballot-2](ballot-2-a-repair-that-has-waited-never-ends.md) | a repair that had waited about two hours never ended |
| [ballot-3](ballot-3-reads-use-up-the-ballast.md) | reads use up the ballast |
| [ballot-4](ballot-4-a-bad-sector-stops-a-machine-at-every-start.md) | a bad sector stopped a machine at every start |
| [ballot-5](ballot-5-a-damaged-replica-keeps-a-returning-one-out.md) | a damaged replica kept a returning one out, and the hub stayed stopped |
| [ballot-6](ballot-6-a-machine-with-2-gb-free-never-settles.md) | a machine with 2 GB free never settles |
| [batch-1](batch-1-one-claim-voids-all-timeouts.md) | a payee holds up all timeouts by claiming one HTLC in each block |
| [batch-2](batch-2-a-short-coin-claims-nothing.md) | a coin that is a little short for a batch of claims pays for none |
| [beacon-1](beacon-1-a-liar-that-speaks-first.md) | a lying server that speaks first set a light phone's bids |
| [beacon-7](beacon-7-an-estimate-dated-by-another-servers-tip.md) | an estimate was dated by another server's tip |
| [bidder-1](bidder-1-a-high-liar-empties-the-coin.md) | a high liar had a commitment's child burn the coin that its claim needed |
| [birth-1](birth-1-a-new-hub-says-it-has-lost-settlements.md) | a new hub said that it had lost settlements |
| [bolts-1](bolts-1-a-restored-payer-pays-an-offer-twice.md) | a restored payer paid an offer twice |
| [bolts-10](bolts-10-a-web-request-every-four-seconds-keeps-a-phone-awake.md) | a web request every four seconds keeps a phone awake |
| [bolts-11](bolts-11-a-path-that-names-a-node-is-held-to-one-channels-fee.md) | a path that named a node was held to the wrong channel's fee |
| [bolts-12](bolts-12-an-offer-cannot-use-two-channels.md) | an offer or an address could not use two channels |
| [bolts-13](bolts-13-an-offer-under-the-policys-minimum-is-never-paid.md) | an offer under the policy's minimum was never paid |
| [bolts-14](bolts-14-a-batch-of-offers-fails-for-its-own-questions.md) | a batch of offers failed for its own questions |
| [bolts-15](bolts-15-an-address-server-keeps-its-old-certificate.md) | `lnurl-server` keeps its old certificate |
| [bolts-16](bolts-16-an-unknown-success-action-is-paid-for.md) | an unknown success action was paid for and dropped |
| [bolts-17](bolts-17-a-withdraw-link-is-fetched-twice.md) | a withdraw link is fetched twice |
| [bolts-18](bolts-18-an-addresss-invoice-is-cancelled-after-a-minute.md) | an address's invoice is cancelled after a minute |
| [bolts-19](bolts-19-an-expired-offer-spoils-a-uri.md) | an expired offer spoiled a URI |
| [bolts-2](bolts-2-a-wallet-buys-room-that-it-has.md) | a wallet bought room that it had |
| [bolts-3](bolts-3-a-probe-funds-a-channel.md) | a probe still makes the hub fund a channel |
| [bolts-4](bolts-4-a-stranger-learns-whose-offer-it-is.md) | a stranger learns whose offer it is |
| [bolts-5](bolts-5-three-requests-a-second-stop-a-wallets-offers.md) | three requests a second stop a wallet's offers |
| [bolts-6](bolts-6-redeem-uses-up-a-voucher.md) | `spliced redeem` used up a voucher on an invoice that could not be paid |
| [bolts-7](bolts-7-tokens-share-the-keys-of-offers.md) | tokens shared the keys of offers |
| [bolts-8](bolts-8-a-stranger-makes-a-phone-upload-a-gigabyte-an-hour.md) | a stranger makes a phone upload a gigabyte an hour |
| [bolts-9](bolts-9-strangers-fill-a-phones-link.md) | strangers fill a phone's link |
| [books-1](books-1-a-doubted-first-payment-is-not-booked.md) | a first payment that went by a lost channel is not booked |
| [bridges-1](bridges-1-a-cut-under-core-lightnings-floor.md) | in a full mempool, a channel that the hub opens to Core Lightning is dead at once |
| [bridges-2](bridges-2-a-cut-rides-on-a-payment.md) | a small cut of the fee stops a channel with Core Lightning, with a payment in flight |
| [bridges-3](bridges-3-a-bump-cancels-the-peers-splice.md) | a bump of Core Lightning's splice cancels it, at the hub's cost |
| [bridges-4](bridges-4-a-cheap-splice-keeps-the-channel-offline.md) | a splice under Core Lightning's mempool minimum takes the channel offline for 90 s |
| [brink-1](brink-1-redials-keep-a-hub-down.md) | after a fault of 2 s, the peers' redials keep a hub down for good |
| [brink-2](brink-2-a-stopped-group-stays-in-memory.md) | a stopped group stays in memory until the next block |
| [brink-3](brink-3-payers-are-sent-away-for-longer-than-an-overload-lasts.md) | payers are sent away for longer than an overload lasts |
| [brink-4](brink-4-a-stalled-machine-takes-the-others-leads.md) | a stalled machine took the healthy one's leads |
| [brink-5](brink-5-the-lab-understates-convergence.md) | the lab understated the time to converge |
| [brink-6](brink-6-relays-outlast-their-storm.md) | relays outlasted the storm that made them |
| [brink-7](brink-7-a-settlement-starves-among-dozing-members.md) | a settlement starved while its members kept dozing off |
| [brute-1 to brute-5, warden-2](brute-1-payments-that-can-be-routed-fail.md) | payments that can be routed within their fee limit fail for good |
| [bursar-1 to bursar-3](bursar-1-a-doubtful-offer-was-booked-as-a-part.md) | a restored hub booked its guesses |
| [bursar-4](bursar-4-an-unsigned-forward-wakes-nobody.md) | a forward that is unsigned when its payee leaves wakes nobody |
| [cashier-1, cashier-2, cashier-4 and cashier-5](cashier-1-paying-ahead.md) | paying ahead for a channel lost money, and was undone |
| [cashier-3](cashier-3-a-retry-during-a-block.md) | a restored hub repeated an opening's push if the retry came while it read a block |
| [cashier-6](cashier-6-a-replacements-request-is-in-the-way.md) | the next splice cannot take the place of a replacement that has brought a coin |
| [census-1](census-1-an-open-row-leaves-its-period.md) | an `open` row moves out of a finished period |
| [census-2](census-2-an-expired-invoice-answers-another-amount.md) | once its invoice has expired, a key says `succeeded` to another amount |
| [census-3](census-3-unneeded-while-a-standard-splice-waits.md) | `WaitUnneeded` returns while a standard splice waits for the app |
| [census-4](census-4-a-close-is-called-a-deposit.md) | while a shard is behind the wallet, the export invents deposits and still reconciles |
| [census-5](census-5-mined-between-pages.md) | `ListTransactions` omits a transaction that is mined between two pages |
| [census-6](census-6-warning-of-a-repeat.md) | a repeated `CreateInvoice` warns of an invoice that it does not return |
| [chandler-1 to chandler-4](chandler-1-a-note-is-paid-and-its-payer-refunded.md) | a hub pays a debt note and also refunds the payer |
| [checks-1, checks-2 and checks-8](checks-1-the-simulator-excused-restored-nodes.md) | the simulator excused restored nodes |
| [checks-14](checks-14-removed-rules-that-the-simulator-missed.md) | the simulator missed some rules being removed |
| [checks-24](checks-24-an-expected-failure-that-no-list-shows.md) | an expected failure that no list shows |
| [checks-27 and checks-30](checks-27-tests-that-fail-now-and-then.md) | tests that fail now and then |
| [checks-3, checks-4 and checks-7](checks-3-checks-that-had-been-loosened.md) | checks that had been loosened or deleted |
| [checks-5, checks-6, checks-9 and checks-10](checks-6-repeats-and-overrides.md) | the simulator played no second payer, and few overrides |
| [ci-1](ci-1-allocations-under-the-race-detector.md) | a count of allocations failed under the race detector |
| [ci-2](ci-2-a-far-node-never-learns-of-a-channel.md) | a far node never learns of a public channel |
| [ci-3](ci-3-a-spare-group-is-taken-for-blind.md) | the simulator takes a spare group's leader for blind |
| [ci-4](ci-4-a-buyer-pays-for-a-closing-channel.md) | a buyer pays for a channel that the hub is closing |
| [claims-1, suspects-11](claims-1-a-witness-decided-who-was-paid.md) | a witness decided who had an HTLC's money |
| [claims-2, roots-7](claims-2-a-refunded-forward-was-repaid.md) | a hub repaid or conceded a forward whose payer it had refunded |
| [claims-3](claims-3-two-spikes-burn-half-a-balance.md) | a phone that was off for a week burnt half of its balance in a short spike |
| [claims-5](claims-5-the-app-stops-too-soon.md) | a wait let the app stop before its claim or penalty was sent |
| [claims-6, suspects-12, claims-4, claims-9, unlisted-1](claims-6-payer-and-payee-disagreed.md) | payer and payee disagreed |
| [clients-10](clients-10-invoice-key-ignores-buy-channel.md) | an invoice's key is not bound to `buy_channel` |
| [clients-11](clients-11-formula-after-a-separator.md) | text from the invoice token runs as a formula |
| [clients-12](clients-12-exit-1-after-paying.md) | `pay` and `withdraw` exit 1 after paying |
| [clients-14](clients-14-wait-fails-in-a-catch-up.md) | `WaitPaid` fails on a paid invoice |
| [clients-16](clients-16-msat.md) | `5Msat` is read as 5 msat |
| [clients-2](clients-2-waits-skip-a-closing-channel.md) | `Leave` and `WaitUnneeded` return at once on a closing channel |
| [clients-3](clients-3-started-twice.md) | a second `phone.Start` by another path is let in |
| [clients-4](clients-4-unneeded-before-the-hub-has-it.md) | `WaitUnneeded` returns though the hub never got the request |
| [clients-5](clients-5-payment-in-no-period.md) | a payment that ends after a period's end is in no dated export |
| [clients-6](clients-6-pruning-deletes-todays-payment.md) | pruning deletes a payment that succeeded seconds ago |
| [clients-7](clients-7-retry-key-never-sent.md) | `invoice create` prints a retry key that it never sent |
| [clients-8](clients-8-from-start-on-a-full-log.md) | `from_start` fails with `not_found` on a busy node |
| [clients-9](clients-9-deposit-at-the-wrong-address.md) | the export books a deposit to the wrong address |
| [closes-0](closes-0-payment-after-a-signed-close.md) | a peer spends its balance after we have signed a cooperative close, and then publishes the close |
| [closes-1](closes-1-small-timeouts-hold-every-coin.md) | small timeouts go out under the market, and hold every coin for 1,008 blocks |
| [closes-10](closes-10-closed-channel-reopens.md) | a `closed` channel becomes `force_closing` again |
| [closes-2](closes-2-balance-given-up-in-a-spike.md) | a phone that returns after 1,108 blocks, in a fee spike, gives up its balance for good |
| [closes-3](closes-3-later-claim-pays-a-mined-batch.md) | a later claim pays the whole fee of a batch that was mined long ago |
| [closes-4](closes-4-forced-cooperative-close-counts-twice.md) | forcing a cooperative close that is stuck counts the money twice |
| [closes-5](closes-5-a-close-in-a-spike-burns-the-balance.md) | a cooperative close in a spike gives the opener's balance to the fee |
| [closes-6](closes-6-lost-splice-never-ends.md) | on an old disk, a channel since spliced and closed never ends, and is counted twice |
| [closes-7](closes-7-a-lost-htlc-is-not-mentioned.md) | after a seed restore a lost HTLC is not mentioned |
| [closes-8](closes-8-past-1020-signatures.md) | a phone with no coin loses paid invoices once its commitment needs over 1,020 signatures |
| [closes-9](closes-9-a-closing-commitment-keeps-its-rate.md) | once a close is asked for, the commitment stops following the market |
| [cluster-1](cluster-1-a-phone-never-tells-of-a-rise.md) | after a rise in fees, a phone refuses payments until it reconnects |
| [cluster-2](cluster-2-a-move-is-reported-done-too-soon.md) | a move is reported done before any other member knows |
| [cluster-3](cluster-3-restored-founders-overrule-added-machines.md) | founders that are restored from backups overrule the machines added since |
| [coda-1](coda-1-a-payment-for-five-channels-hangs.md) | a payment that four or five channels had room for hung |
| [coda-2](coda-2-a-hub-with-no-balance-replaces-no-splice.md) | a hub with no balance in the channel does not replace a slow splice |
| [coda-3](coda-3-parts-that-are-given-back-are-not-sent-again.md) | parts that a wallet gave back were not sent again |
| [coda-4](coda-4-sixteen-channels-for-one-fee.md) | a wallet got sixteen channels for one fee |
| [coda-5](coda-5-a-free-payment-is-refused-for-its-fee.md) | a payment that would pay no fee was refused for its fee |
| [connectors-1](connectors-1-core-lightning-never-closes.md) | a restored hub never gets Core Lightning to close |
| [connectors-10](connectors-10-an-output-under-core-lightnings-dust-limit.md) | a cooperative close is forced if Core Lightning owns 354 to 545 sat |
| [connectors-11](connectors-11-a-rate-from-a-past-spike.md) | a rate from a past spike stops a channel with Core Lightning |
| [connectors-12](connectors-12-limited-user.md) | with btcd's limited user the fallback is never used |
| [connectors-2](connectors-2-crossing-payments-with-other-nodes.md) | crossing payments force-close a channel with lnd, and stop one with Core Lightning |
| [connectors-3](connectors-3-lnds-restart-closes-the-channel.md) | a clean restart of lnd makes the hub force-close |
| [connectors-4](connectors-4-lnd-reconnects-while-opening.md) | a channel with lnd never opens if the link is renewed meanwhile |
| [connectors-5](connectors-5-a-payment-into-lnds-reserve.md) | one payment to an lnd near its reserve force-closes the channel |
| [connectors-6](connectors-6-a-force-close-cuts-other-channels.md) | one force-close with Core Lightning takes its other channels offline |
| [connectors-7](connectors-7-a-close-over-an-unsettled-fee.md) | `close` never ends on an unused channel that Core Lightning opened |
| [connectors-8](connectors-8-opening-to-core-lightning-in-a-dear-market.md) | above 20 sat/vB the hub cannot open to Core Lightning |
| [connectors-9](connectors-9-closing-an-lnd-channel-that-is-opening.md) | `close` never ends on a channel with lnd that is still opening |
| [cooper-1](cooper-1-a-waiting-close-holds-the-coins.md) | a close that waited held the coins that another's claim needed |
| [core-1](core-1-one-txid-with-two-balances.md) | a peer takes a whole standard splice-in |
| [core-2](core-2-parked-commitment.md) | a peer parks a cheap commitment in the mempool, and an HTLC is both collected and taken back |
| [core-3](core-3-slow-witnesses.md) | a stranger stops a shard with slow witnesses |
| [core-4, the splice](core-4-a-peers-splice-holds-up-the-close.md) | a peer's large, cheap splice holds up our close, and it takes back an HTLC |
| [core-4](core-4-peer-makes-the-close-too-dear.md) | the peer chooses what a close weighs and pays, so that half of an HTLC cannot buy it |
| [core-6](core-6-stranger-takes-a-channel-id.md) | a stranger takes a customer's channel id |
| [core-8](core-8-payer-names-the-claims-fee.md) | a payer names the fee of the hub's own claim |
| [core lead](core-crowd-withholds-signatures-in-turn.md) | members that withhold their input signatures in turn use up the others' candidates and the hub's coins |
| [courier-1 and courier-2](courier-1-a-failed-attempt-takes-the-payout.md) | a failed attempt in the backup was taken for the payment that succeeded |
| [courier-3 to courier-6](courier-3-an-echo-collected-a-second-htlc.md) | holes in what a restored hub collects and books |
| [crossing-1](crossing-1-a-repeat-crosses-the-preimage.md) | an overridden shard booked a collected forward twice |
| [daily-1](daily-1-a-disputed-estimate-and-a-false-excuse.md) | a second server could hold a claim under the market, or burn a penalty |
| [daily-2](daily-2-a-settled-payment-asks-for-no-run.md) | a settled payment asked for no early run |
| [daily-6](daily-6-padded-dust-blinds-a-light-phone.md) | one block of padded dust blinded a light phone for good |
| [daily-7](daily-7-a-second-hub-is-still-passed-over.md) | a second hub is still passed over |
| [daily-8](daily-8-a-restore-revives-a-stopped-webhook.md) | a restore revives a webhook that a rotation had stopped |
| [dates-1](dates-1-an-invoice-dated-after-the-restore.md) | an invoice that is dated after the restore |
| [disks-1, 3, 4, 5](disks-1-false-and-missed-proofs.md) | the halt on a proof came when it should not, and failed to when it should |
| [draper-1 to draper-3, and fuller-5](draper-1-payments-that-fit-fail.md) | payments that fit their limit and their channels fail |
| [draper-4](draper-4-a-wrong-clock-empties-the-graph.md) | ten seconds with a wrong clock empty the graph for an hour |
| [draper-5](draper-5-a-splice-out-is-spent-before-its-lock.md) | a splice-out is spent before its lock |
| [draper-6](draper-6-a-restored-payer-says-failed-of-a-paid-one.md) | a restored payer says `failed` of a payment that its lost state made |
| [draper-7](draper-7-an-export-during-a-replay-loses-rows.md) | an export during a replay loses rows |
| [draper-8](draper-8-a-restored-node-refuses-a-splice-in-that-locked.md) | a restored node refuses a splice-in that has locked |
| [edges-12](edges-12-core-lightning-locks-at-one-block.md) | a reorg of one block that swaps a splice for its replacement has Core Lightning fail the channel |
| [edges-2](edges-2-a-burst-stops-a-channel.md) | a burst from lnd, or from a phone of 5e3de31, stops its channel in a dear market |
| [edges-8](edges-8-lnd-closes-to-an-older-address.md) | lnd's close to a P2SH address stops the channel |
| [edges-9](edges-9-lnd-after-a-reorg-of-its-opening.md) | after a reorg of one block under the hub's opening, lnd cannot pay over the channel |
| [embed-1](embed-1-a-replay-announces-deposits-again.md) | a replay announced old deposits again |
| [embed-3](embed-3-a-dead-node-says-retry.md) | a node that had stopped itself told its app to retry for ever |
| [embed-5](embed-5-a-replay-moved-a-close.md) | a replay moved a close out of a closed period |
| [embed-6](embed-6-no-metric-during-a-catch-up.md) | a hub that was catching up had no spliced_blocks_behind |
| [embed-7](embed-7-a-cut-off-machine-pages.md) | one machine that was cut off paged for blocked groups |
| [exposure-1](exposure-1-the-bound-leaves-out-a-closes-base.md) | the bound of 200,000 sat leaves out the commitment's own weight, and its child's |
| [exposure-2, ruses-5](exposure-2-a-restart-puts-off-an-early-close.md) | a restart puts off the close that a rise in fees calls for |
| [faults-1](faults-1-a-copy-refunds-a-forward-not-yet-locked-in.md) | a restored hub refunds a forward that was not yet locked in when the copy was made |
| [faults-2](faults-2-a-quick-rollback-refunds-a-parked-forward.md) | a quick rollback refunds a parked forward, though the payee has proved the disk old |
| [faults-3](faults-3-a-doubted-forward-wakes-nobody.md) | after a plain restart, a doubted forward holds the payer's money and wakes nobody |
| [faults-4](faults-4-thawed-machine-backdates.md) | a machine that thaws makes invoices that have already expired |
| [faults-5](faults-5-one-error-ends-the-look.md) | one error ends the look into the mempool, and a restored phone forfeits its balance |
| [feints-1](feints-1-unsigned-htlcs-keep-an-allowance.md) | HTLCs that are never signed keep a cheap day's allowance through any rise |
| [feints-2](feints-2-a-phone-with-no-network-cannot-export.md) | a phone that starts with no network cannot export |
| [feints-3](feints-3-a-steady-market-closes-a-phone.md) | a steady market closes the small channel of a phone whose hub is away for an hour |
| [feints-4](feints-4-a-phones-early-close-is-not-paid-for.md) | a phone that has coins closes early, and does not pay for it |
| [feints-5](feints-5-a-members-standard-splice-is-not-raced.md) | a hub does not pay at once for the standard splice of a peer that offers settlements |
| [ferry-2](ferry-2-a-phones-coins-are-shared.md) | a phone spent the coin that one of its claims needed |
| [ferry-3](ferry-3-small-claims-use-up-a-run.md) | small claims used up every run, and the large one was never sent |
| [field-1](field-1-yesterdays-fee.md) | a woken phone claims at the rate of the day that it fell asleep |
| [field-10](field-10-smaller-ones.md) | an invoice that can never be paid says "yet", dust stops a sweep and silences an alert, and a funding has no fee limit |
| [field-2](field-2-slow-block-never-arrives.md) | a block that takes over 30 s to download is never read |
| [field-3](field-3-a-dear-commitment-stays.md) | after a spike an idle channel keeps its dear commitment for good |
| [field-4](field-4-timers-stop-after-a-sleep.md) | a new user's timers stop after the device has slept |
| [field-5](field-5-no-fee-estimate.md) | a server with no fee estimate stays in use |
| [field-6](field-6-dead-connection-after-a-sleep.md) | a woken phone waits 30 s on a dead connection to its chain server |
| [field-7](field-7-first-payment-held-for-the-clock.md) | a first payment is held for the difference between two leaders' clocks |
| [field-8](field-8-one-wrong-clock.md) | one machine's wrong clock kills a third of the invoices |
| [field-9](field-9-fast-clock-blinds.md) | a phone with a fast clock is blind for good |
| [flakes-1](flakes-1-a-host-is-lost-before-the-hub-is-back.md) | a test takes a host away before the hub is back from a blackout |
| [flakes-10](flakes-10-a-cheat-waits-as-long-as-its-test.md) | the tests of penalties on btcd fail now and then |
| [flakes-11](flakes-11-a-child-keeps-the-lock.md) | a phone that has just stopped cannot start again, if its app is starting another program |
| [flakes-12](flakes-12-an-old-failure-leaves-a-sound-server.md) | an old failure makes a node leave a sound chain server for a stalled one |
| [flakes-13](flakes-13-blocks-outrun-a-shard.md) | a test's blocks outrun the shard that has to close a channel |
| [flakes-14](flakes-14-repeats-of-a-long-call-fill-its-link.md) | the repeats of a long call fill a slow link |
| [flakes-15](flakes-15-a-server-is-left-and-taken-up-again.md) | a node changes back to a sound server, and does not poll it |
| [flakes-16](flakes-16-a-history-ends-under-a-new-key.md) | a history ends between the command line's two calls |
| [flakes-17](flakes-17-damage-to-a-dead-row.md) | a test damaged a dead copy of its row |
| [flakes-18](flakes-18-a-command-outruns-a-report.md) | an operator's command outran a machine's report |
| [flakes-19](flakes-19-a-seed-shared-with-a-map.md) | a seeded test shared its generator with a walk over a map |
| [flakes-2](flakes-2-the-wait-for-a-step-starves-it.md) | the lab's wait for a step starves the step, and runs through a blackout |
| [flakes-20](flakes-20-a-signal-at-an-urgent-mark.md) | a signal stalled a read at an urgent mark, and a real timer decided where a test's segments ended |
| [flakes-21](flakes-21-tests-that-assume-a-quick-host.md) | tests of the programs assumed a quick host |
| [flakes-22](flakes-22-four-tests-that-a-moment-could-fail.md) | four tests that a moment's delay could fail |
| [flakes-23](flakes-23-a-prefetch-races-with-a-tap.md) | a prefetch races with a tap that writes |
| [flakes-24](flakes-24-a-slow-host-takes-a-second-thread.md) | a slow host takes a second thread |
| [flakes-25](flakes-25-an-assertion-reads-running-sessions.md) | an assertion reads running sessions |
| [flakes-3](flakes-3-core-lightning-is-not-dialled-again.md) | tests with Core Lightning wait for a link that nobody dials again |
| [flakes-4](flakes-4-an-election-discards-a-long-record.md) | an election discards a record that is still on its way |
| [flakes-5](flakes-5-a-dead-candidate-shows-as-signed.md) | a candidate that is no longer pending still shows as signed |
| [flakes-6](flakes-6-a-stalled-store-is-left-behind.md) | a test waits without end for a machine that needs a snapshot |
| [flakes-7](flakes-7-a-message-goes-round-a-link-that-is-still-up.md) | a test takes a message that went round a link as proof that the link is down |
| [flakes-8](flakes-8-another-test-takes-a-closed-port.md) | a phone dials a closed machine, and reaches another test's |
| [flakes-9](flakes-9-the-simulations-starve-the-real-clock.md) | without the race detector, CI ran the real-clock tests beside the simulations |
| [foreign-1, foreign-2, foreign-5](foreign-1-a-restored-hub-and-other-implementations.md) | a restored hub did not get what it needed from lnd and Core Lightning |
| [foreign-3](foreign-3-a-busy-close-with-lnd-hangs.md) | a cooperative close of a busy channel with lnd hung |
| [foreign-6](foreign-6-spendable-ignored-two-limits.md) | `spendable_msat` promised what a channel with another implementation refused |
| [forwards-1](forwards-1-a-retry-is-taken-for-the-first-attempt.md) | a restored hub takes the claim of a retry for that of the attempt in its backup, and loses the forward |
| [forwards-2](forwards-2-one-claim-collects-twice.md) | a restored hub collects two payers' HTLCs for one claim |
| [fuller-1](fuller-1-a-restart-ends-the-search-of-the-mempool.md) | a node that restarts during its restore never looks in the mempool |
| [fuller-2](fuller-2-a-second-restore-repeats-a-sweep.md) | a node that once came from its seed repeats `withdraw all` after a later restore |
| [fuller-3](fuller-3-a-clock-is-put-right-while-the-node-runs.md) | a clock that is put right while the node runs leaves new invoices refused |
| [fuller-4](fuller-4-a-returns-estimate-uses-up-the-limit.md) | a cancelled splice-in is not replaced, though half of its fee limit is left |
| [fuller-6 and fuller-7](fuller-6-a-clock-goes-back-before-the-proof.md) | two more dates that a clock's step puts out of order |
| [funds-1, returns-1, manual-4](funds-1-fees-past-their-limit.md) | withdrawals and openings paid fees that nobody had allowed |
| [funds-2](funds-2-a-chain-of-bumps-stays-out-of-a-full-mempool.md) | the wallet's own bumps kept a withdrawal out of a full mempool |
| [funds-3 and funds-7](funds-3-an-opening-under-way-is-not-counted.md) | a funding that was out for signatures was not counted |
| [funds-4](funds-4-closing-channels-escape-the-top-up-limit.md) | a merchant drew top-ups past its limit by keeping channels closing |
| [funds-5 and funds-11](funds-5-own-money-shows-as-a-deposit.md) | unconfirmed outputs were counted twice, or too soon |
| [funds-6](funds-6-a-withdrawal-takes-only-252-coins.md) | a withdrawal could take only 252 coins |
| [funds-8](funds-8-a-large-opening-fails-a-small-one.md) | a large opening's fee failed a small one |
| [gate-1, gate-2](gate-1-a-crowds-debt-stops-customers.md) | faults in the pace that strangers share |
| [gate-3, gate-4, gate-5](gate-3-a-restore-stops-the-webhooks.md) | faults in ending webhooks with their admin token |
| [gauze-1](gauze-1-a-stalling-adviser-blames-the-others.md) | while the adviser keeps stalling, no lead moves |
| [gauze-2](gauze-2-a-spikes-rate-stays.md) | a channel that was opened to lnd in a spike keeps that rate, and carries one payment at a time |
| [gauze-3](gauze-3-a-claim-collects-another-amount.md) | a payee's claim collects an HTLC of another amount |
| [gauze-4](gauze-4-quick-blocks-make-a-dispute.md) | with quick blocks, a splice that Core Lightning refuses still keeps the channel offline |
| [glazier-1](glazier-1-two-payers-both-fail-over-room-that-came-since.md) | two payers of a first invoice both fail if the payee has got room since |
| [glazier-2](glazier-2-a-push-repeated-after-a-restore-from-the-seed.md) | a hub restored from its seed repeats a push that is in an unread block |
| [glazier-3](glazier-3-two-payers-parts-overfill-an-order.md) | two payers both fail if their parts add up to more than the invoice and the spare room |
| [glazier-4](glazier-4-a-dropped-connection-keeps-a-restore-height.md) | a light restore keeps a height that is too high if one server drops its connection |
| [glazier-5](glazier-5-a-clock-is-put-right-in-two-steps.md) | a clock that is put right in two steps leaves new invoices refused |
| [glazier-6](glazier-6-a-hubs-splice-in-to-an-unpaid-channel.md) | a hub splices into a channel that it is going to close as never paid for |
| [gleaner-1](gleaner-1-one-server-spoils-anothers-session.md) | the hub's Electrum server hid a revoked commitment from the honest server's session |
| [gleaner-2](gleaner-2-a-false-alarm-after-a-late-penalty.md) | a phone that found a cheat over 144 blocks deep said that the close was not being mined |
| [gleaner-4](gleaner-4-a-close-without-a-backup-never-counted.md) | a balance said that a swept close had not confirmed |
| [gossip](gossip-an-honest-sync-overflows-its-share.md) | An honest first sync sometimes overflowed its peer's share of the wait for the chain |
| [grafts-1, grafts-2](grafts-1-an-orderly-stop-leaves-payments-waiting.md) | a lone hub's orderly stop leaves first payments, and those that are arriving, to wait for their payees |
| [grafts-3](grafts-3-one-payer-keeps-all-out.md) | one payer keeps all new users out of a hub with a small wallet |
| [grafts-4](grafts-4-closed-unpaid-channels-still-count.md) | closed unpaid channels keep new users out for 100 more blocks |
| [grit-1](grit-1-a-failed-read-leaves-a-hole-in-the-vault.md) | a failed read left a hole in the vault |
| [grit-10](grit-10-a-bad-block-makes-a-wallet-panic.md) | a bad block made a wallet with a vault panic |
| [grit-2](grit-2-a-flipped-bit-makes-a-tower-forget.md) | a flipped bit made the tower forget, in silence |
| [grit-3](grit-3-a-flipped-bit-rolls-a-vault-back.md) | a flipped bit rolled an embedded vault back, and no rollback was declared |
| [grit-4](grit-4-one-bad-block-hides-channels-from-the-watch.md) | one bad block hid all later channels from the watch of a shard with no leader |
| [grit-5](grit-5-a-hub-that-cannot-start-punishes-nobody.md) | a hub that failed at every start punished nobody, unless its disk was full |
| [grit-6](grit-6-a-power-cut-at-a-start-erases-a-tower.md) | a power cut at a start erased the tower, or stopped it for good |
| [grit-7](grit-7-a-flipped-bit-empties-the-history-of-forwards.md) | one flipped bit emptied the history of forwards, and no gap was shown |
| [grit-8](grit-8-a-flipped-bit-supersedes-the-only-phone.md) | a flipped bit told the only phone that another had taken over |
| [grit-9](grit-9-vault-set-hangs.md) | `spliced vault set` hung when the store failed |
| [guile-2](guile-2-a-bloated-revoked-commitment.md) | a payer parks a bloated revoked commitment, and takes back a forward |
| [guile-3](guile-3-a-cheap-unrevoked-commitment.md) | a peer robs a phone with a cheap commitment that it has not revoked |
| [guile-4](guile-4-each-side-gets-the-whole-limit.md) | the peer's outputs and ours each get the whole limit on fees |
| [guile-5](guile-5-a-cheat-names-the-price-of-its-penalties.md) | a cheat names the price of its penalties |
| [guile-6](guile-6-a-new-channel-allows-483-outputs.md) | a new channel allows 483 outputs until its first allowance is answered |
| [guile-7](guile-7-an-unanswered-cut.md) | a peer answers no cut of its allowance, and bloats the commitment after a rise |
| [guile-8](guile-8-a-parked-cheat-on-a-cheap-splice.md) | a revoked commitment that is parked on a cheap splice takes back a forward |
| [guile-9](guile-9-a-small-payment-hurries-the-balance.md) | a small payment has the hub spend half of its balance on a close |
| [guile](guile-leads-a-floor-and-a-held-coin.md) | Two leads on what protects a phone with no coin |
| [harbor-1](harbor-1-a-list-of-pushes-stops-the-control-group.md) | a list of pushes stops the control group |
| [harbor-1](harbor-1-busy-in-a-fee-spike.md) | in the main job's fee spike some payments are `busy` for 24 s |
| [hazards-1](hazards-1-useless-replacement-after-a-failed-bump.md) | after a failed bump the hub replaces its settlement for nothing, and drops members |
| [hazards-2](hazards-2-a-phone-with-a-coin-in-a-spike.md) | a phone with a coin cannot receive in a spike, and is told nothing true |
| [heirs-1](heirs-1-a-dead-start-launders-an-old-disk.md) | a start that dies makes a rolled-back disk pass for intact |
| [heirs-2](heirs-2-restored-founders-become-a-second-hub.md) | drained founders that are restored become a second hub |
| [hint-1](hint-1-an-invoice-just-after-a-first-payment.md) | an invoice that is made just after a first payment can never be paid |
| [hints-1](hints-1-a-second-wait-after-a-closing-hint.md) | a payment waits twice after a hint to a closing channel |
| [history-1](history-1-a-peer-that-will-not-splice.md) | a peer that will not splice grows its penalty history without limit |
| [hooper-1](hooper-1-the-planner-was-too-eager.md) | the planner took coins, capped bids and held claims back too readily |
| [hops-1](hops-1-a-stale-block-kills-a-live-settlement.md) | a stale block makes a hub disown a live settlement |
| [hops-2](hops-2-a-pause-strands-a-payment-in-parts.md) | a pause stranded a payment in parts |
| [hops-3](hops-3-a-hubs-own-payment-waits-twice.md) | a hub's own payment to a sleeping phone waited twice |
| [hops-4](hops-4-a-hubs-unsigned-payment-does-not-wait.md) | a hub's own payment that was unsigned when the link dropped did not wait |
| [hops-5](hops-5-a-finished-payment-stays-in-flight.md) | a payment that had succeeded was shown as in flight |
| [hops-6](hops-6-one-peer-fills-every-other-members-candidates.md) | one peer fills every other member's candidates |
| [hops-7](hops-7-a-failover-refuses-an-unsigned-forward.md) | a failover refused an unsigned forward at once |
| [hops-8](hops-8-a-stale-block-makes-the-wallet-give-up.md) | a stale block makes the wallet give up a live transaction |
| [hunches-3](hunches-3-a-restored-light-phone-repeats-addresses.md) | a restored light phone repeated addresses |
| [report-5, provider-7](ignored-arguments.md) | calls ignored an argument, or blamed the wrong one |
| [interop](interop-lnds-node-key.md) | A test with lnd fails now and then with `no_route` |
| [joiner-1 to joiner-3](joiner-1-holes-in-the-proof-by-a-debt-note.md) | holes in the proof by a debt note |
| [joiner-3](joiner-3-a-late-note-costs-a-restored-hub.md) | a restored hub paid a late note, and also refunded its payer |
| [joints-1](joints-1-a-recall-stops-the-channel.md) | a phone that signed first recalls its coin, and its channel then carries nothing |
| [joints-2](joints-2-a-splice-in-withdrawn-at-its-quote.md) | a withdrawn splice-in whose limit was its quote is never replaced, if its end has no balance |
| [joints-3](joints-3-a-replacement-under-the-least-size.md) | `accept.min_channel_sat` refuses the replacement of a withdrawn splice |
| [joints-4](joints-4-a-splice-with-no-commitment.md) | an old disk locks a splice on which it has no commitment |
| [joints-5](joints-5-a-cancelled-splice-is-still-pending.md) | a cancelled splice-in is still `pending_in_sat`, beside its coin |
| [joints-6](joints-6-a-suspended-phone-withdraws.md) | a phone that was suspended for a day withdraws its splice-in without trying the hub |
| [keels-1](keels-1-an-old-tip-ends-the-search.md) | a cluster from its first directories sweeps nothing if its chain server is behind at the start |
| [keels-2, keels-5](keels-2-honest-invoices-are-reversed.md) | invoices that an honest peer has paid become `reversed` |
| [keels-3](keels-3-drained-founders-start-as-new.md) | drained founders start from the directories that `init` made |
| [keels-4](keels-4-two-false-close-rows.md) | a restored hub's export has a gain that never was, and a second row that takes it back |
| [keels-6](keels-6-a-second-hangup-kills.md) | a closed terminal's second hangup kills the node |
| [keeper-1, keeper-3](keeper-1-a-closed-younger-channel-gave-no-receipts.md) | a restored hub lost a forward on a younger channel that had no stand-in |
| [keeper-2](keeper-2-a-search-for-payers-stops-a-shard.md) | a restored hub never finished its search for payers |
| [keeper-4](keeper-4-a-restored-cluster-books-a-forward-twice.md) | a restored cluster booked a forward twice |
| [known-1](known-1-keysend-preimage-after-a-restore.md) | after a restore, a reused keysend key sends an HTLC whose preimage the hub already knows |
| [known-10](known-10-leads-move-under-overload.md) | twenty minutes of overload moved leads 65 times for slowness |
| [known-11](known-11-one-source-takes-all-links.md) | one source can take all the links, and eight all the handshakes |
| [known-12](known-12-shorter-chain-with-more-work.md) | a reorg to a shorter chain with more work is ignored |
| [known-13](known-13-coins-held-after-a-strangers-spend.md) | the wallet may hold coins for 2,016 blocks after a stranger's input was spent |
| [known-14, the splice](known-14-a-peer-pins-or-keeps-open-a-splice.md) | a peer can pin a splice, keep it open, or keep its own channel paused |
| [known-14](known-14-closes-pin-a-shared-funding.md) | closes pin a shared funding |
| [known-15](known-15-a-forward-with-no-onion.md) | a forward whose onion is missing after a failover is left to expire |
| [known-16](known-16-checkpoints-fall-behind.md) | nothing slows writers when checkpoints fall behind |
| [known-17](known-17-damaged-last-frame.md) | damage to the log's last flushed frame is taken for a torn write |
| [known-18](known-18-signed-after-a-stall.md) | after a stall, a payment is signed to a suspended phone |
| [known-19](known-19-sleepers-dropped-round-after-round.md) | a settlement drops sleeping members round after round |
| [known-2](known-2-collected-and-taken-back.md) | a hub both collects an HTLC and takes it back, when neither a late claim nor its timeout is mined for 12 blocks |
| [known-20](known-20-two-splice-ins-one-coin.md) | two splice-ins in one instant are both accepted against the same coins |
| [known-21](known-21-one-down-and-a-restart.md) | one machine down and a second that restarts or dies stops the hub |
| [known-22](known-22-stranger-ties-up-coins.md) | a stranger ties up the coins of a hub that sells channels, for free |
| [known-23](known-23-double-spent-first-payment.md) | a first payment whose funding is double-spent must be repaid by hand |
| [known-24](known-24-many-closes-at-once.md) | a hub pays for only as many closes at once as it has coins |
| [known-25](known-25-a-crowd-lies-about-the-height.md) | a crowd that holds most connected channels blinds a hub by lying about the height |
| [known-26](known-26-tests-of-replication-fail-on-a-busy-host.md) | three tests of replication fail now and then under the race detector on a busy host |
| [known-3](known-3-small-forward-booked-as-a-fee.md) | a forward that the hub pays for itself is booked as a close's fee |
| [known-4](known-4-an-old-disk-publishes.md) | a phone on an old disk can publish a revoked commitment |
| [known-5](known-5-no-coin-in-a-rising-market.md) | a phone with no coin loses payments in flight if the market more than doubles, or its peer is older |
| [known-6](known-6-records-dropped-unsaid.md) | after an override, a machine that needs a whole snapshot drops its records unsaid |
| [known-7](known-7-sweep-pays-any-spike.md) | a claim with no deadline pays any market rate, up to half of its amount |
| [known-8](known-8-long-pauses-in-deep-overload.md) | in deep overload a pause has lasted 10 s, and bumps were lost |
| [known-9](known-9-look-up-never-ends.md) | a settlement waits for a look-up that quick blocks keep from ending |
| [lab](lab-audit-after-an-unfinished-drain.md) | the audit says `wrong` after a drain that did not end |
| [lantern-1](lantern-1-strangers-claims-stall-a-restored-hub.md) | strangers' claims stall a restored hub at every block |
| [lantern-2, lantern-3](lantern-2-one-claim-collects-from-two-payers.md) | one claim collects from two payers, or books two losses |
| [lantern-4](lantern-4-the-upgrade-excuses-any-burst.md) | the upgrade excuses a burst of any size |
| [latch-1](latch-1-strangers-that-read-no-answer-fill-a-vault.md) | strangers that read no answer fill a vault |
| [latch-10](latch-10-a-space-in-a-revocation.md) | a space in `--revoke` left a name in force |
| [latch-2](latch-2-one-wallet-takes-a-fronts-database-connections.md) | one wallet takes a front's database connections |
| [latch-3](latch-3-one-wallet-stops-the-others-long-writes.md) | one wallet stops the others' long writes |
| [latch-4](latch-4-strangers-short-frames-fill-the-towers-memory.md) | strangers' short frames fill the tower's memory |
| [latch-5](latch-5-the-address-server-is-given-the-hubs-secrets.md) | the manual puts the hub's secrets on the public address server |
| [latch-6](latch-6-one-user-drowns-the-towers-events.md) | one user drowns the tower's events |
| [latch-7](latch-7-silent-callers-fill-the-address-server.md) | silent callers fill the address server |
| [latch-8](latch-8-requests-for-one-address-refuse-the-payers-of-others.md) | requests for one address refuse the payers of others |
| [latch-9](latch-9-marks-pass-a-wallets-quota-and-rate.md) | marks pass a wallet's quota and rate |
| [lead](lead-a-burst-freezes-lnds-balance.md) | A burst of payments from lnd leaves it a bond that only a close frees |
| [lead](lead-a-hanging-estimate.md) | a server that hangs on its fee estimate alone holds up every block |
| [lead](lead-a-hangup-ends-a-node-unsaid.md) | a hangup ends a node with no line in its log |
| [lead](lead-a-lagging-server-hides-a-spend.md) | a look-up on a lagging server hides a double spend |
| [lead](lead-a-link-that-trickles.md) | a link between machines that only trickles holds their messages for minutes |
| [lead](lead-a-penalty-on-a-long-history.md) | a penalty on a channel with a long history stalls its shard |
| [lead](lead-an-interrupted-add.md) | `cluster add`, repeated after an interruption, ignores a corrected address |
| [lead](lead-btcd-catching-up.md) | a btcd that is catching up passes for current |
| [lead](lead-many-expiries-take-a-coin-each.md) | many timeouts of one close wait for a coin each |
| [lead](lead-one-broadcast-holds-the-rest.md) | one broadcast that fails at the HTTP level holds all later ones |
| [Leads before 0.7.0](leads-0.7.md) | what was seen once, or only read |
| [leads-1](leads-1-abandoned-lists.md) | the invoice token stops the hub with lists that it abandons |
| [leads-10](leads-10-secret-in-the-chain-url.md) | a secret in the chain URL is shown to lesser tokens |
| [leads-11](leads-11-three-wrong-balances.md) | three wrong balances, of a long-waiting close, a splice on a closing channel, and a disk from before a splice |
| [leads-12](leads-12-keys-and-guards.md) | `--key ""` pays twice, a failed key pays after a pruning, and capacity is sold without the token |
| [leads-13](leads-13-six-small-leads.md) | three errors in the export, a payment that stays `unknown`, a child that is never bumped, and a muster that skips a shard |
| [leads-2](leads-2-small-payments-have-no-limit.md) | payments just above dust count toward no limit |
| [leads-3](leads-3-closes-with-nothing-in-flight-hold-every-coin.md) | force-closes with nothing in flight hold every coin in a dear market |
| [leads-4](leads-4-no-close-without-the-control-group.md) | a shard that cannot reach the control group publishes no commitment and no penalty |
| [leads-5](leads-5-held-calls-run-after-their-refusal.md) | a withdrawal, an opening and a splice-out that were held up run after their keys were refused |
| [leads-6](leads-6-refund-burns-the-coin.md) | a refund in a spike pays up to the whole coin |
| [leads-7](leads-7-restored-hub-refunds-a-held-forward.md) | a hub restored from a snapshot refunds a forward that its payee still holds |
| [leads-8](leads-8-dropped-backups.md) | backups past 256 KiB in a block are dropped, and their sender believes them held |
| [leads-9](leads-9-retryable-after-money-has-moved.md) | `BumpSplice` says `peer_offline`, and `PayInvoice` says `busy`, after money has moved |
| [leads-stay-uneven](leads-stay-uneven.md) | the adviser can leave one machine with two leads and another with none |
| [ledger-1](ledger-1-early-copy-misses-deposits.md) | a copy from before the wallet's first address looks only 20 addresses ahead |
| [ledger-2](ledger-2-a-pause-waits-for-the-chain.md) | a standard splice waits for the chain server inside its pause |
| [ledger-1 to ledger-4](ledger-2-faults-of-two-fixes.md) | faults in the fixes of claims-2 and suspects-2 |
| [ledger-3](ledger-3-an-override-stops-the-mail.md) | after an override that lost records, a shard never exchanges another letter |
| [ledger-4](ledger-4-a-first-pruning-forgets-a-final-failure.md) | a shard's first pruning forgets a final failure, and its key then pays |
| [ledger-5](ledger-5-a-ghost-of-the-lost-history.md) | after an override, a machine stays sidelined by a history that was lost |
| [light-1](light-1-a-flood-hides-a-close.md) | a flood of the funding's script hides a close from a light phone |
| [light-2](light-2-a-restore-misses-its-own-close.md) | a light restore misses the phone's own close after many splices |
| [light-3](light-3-a-large-history-is-never-read.md) | a light restore never ends if the wallet's transactions pass 64 MB |
| [limits-1](limits-1-a-low-disk-elsewhere-holds-up-a-repair.md) | a low or slow disk elsewhere held up a repair for good |
| [limits-2](limits-2-a-disk-is-lost-during-a-repair.md) | a disk that is lost during a repair stops a group of three |
| [limits-3](limits-3-a-new-limit-admits-nobody.md) | a limit that has just been set admits nobody for up to 20 s |
| [limits-4](limits-4-the-line-is-too-long-and-leaks.md) | the admission line breaks a promise, and can be skipped |
| [links-2](links-2-a-blind-start-hangs-payments.md) | a phone that starts without its chain server goes online and drops the hub's signature |
| [links-3](links-3-first-payment-priced-out.md) | in a spike an invoice that buys a channel gets none, and is busy at every try |
| [links-4](links-4-a-mined-splice-never-locks.md) | a splice that is mined and never locked raises no alarm |
| [links-5](links-5-core-lightnings-reserves.md) | after a splice, Core Lightning holds us to other reserves |
| [links-6](links-6-a-close-on-a-slow-splice.md) | a force-close on an unmined splice is never mined, and ends the alarm that advised it |
| [links-7](links-7-a-slow-cooperative-close.md) | forcing a slow cooperative close cannot replace it, and ends its alarm |
| [links-8, network-9](links-8-core-lightning-disowns-a-splice.md) | a splice that Core Lightning disowns stops or closes the channel |
| [links-9](links-9-a-reader-that-goes-away.md) | the program dies of SIGPIPE when the reader of its output or log goes away |
| [logs-1](logs-1-a-lost-offer-is-refunded-too-soon.md) | a hub refunded a lost offer that its payee could still claim |
| [lone-1](lone-1-a-phone-knows-only-a-dead-address.md) | a phone knows only the address of a dead machine |
| [majority-3](majority-3-a-backlog-keeps-a-slow-leader.md) | a backlog keeps a slow leader in its place |
| [majority-4](majority-4-one-override-is-counted-twice.md) | some groups count one override twice |
| [majority-5](majority-5-an-override-of-many-shards-is-slow.md) | after an override, a hub of many shards serves nothing for a minute |
| [manual-1, roots-4, shards-1](manual-1-a-proof-that-halted-nothing.md) | a peer's proof of a stale disk halted nothing |
| [manual-14, manual-18, manual-19, manual-21, unlisted-44](manual-14-promises-that-had-become-weaker.md) | promises that had become weaker |
| [manual-17, unlisted-17](manual-17-answers-that-cannot-be-final.md) | answers that cannot be final |
| [manual-2](manual-2-connect-lifts-the-limits-on-theft.md) | `spliced connect` silently lifts the limits on theft |
| [manual-24](manual-24-a-merchant-forwards.md) | a merchant's settings turn on forwarding |
| [manual-6](manual-6-an-upgraded-hub-keeps-a-short-delta.md) | an upgraded hub keeps a CLTV delta of 80 |
| [manual-7, manual-8, manual-10, manual-13, manual-15, manual-17, manual-22, manual-23, fringe-7](manual-7-pages-that-contradict-each-other.md) | pages that contradict each other or the code |
| [marrow-1](marrow-1-a-decoy-hides-a-cheat-from-the-watch.md) | an unfunded channel that named a real funding hid a cheat from the watch of a shard with no leader |
| [marrow-2](marrow-2-lookalike-commitments-stop-a-hub.md) | a stranger's lookalike commitments stop a hub for minutes |
| [marrow-3](marrow-3-a-hub-keeps-an-invoice-from-being-cancelled.md) | a hub that repeats its question keeps an invoice from being cancelled |
| [marrow-4](marrow-4-a-held-payment-is-not-delivered-over-the-payees.md) | a held payment is not delivered over the payee's other channel, if its own is force-closed during the hold |
| [marrow-5](marrow-5-lookalike-commitments-fill-a-hub.md) | a stranger's lookalike commitments fill a hub's memory |
| [mason-1](mason-1-a-restore-is-dated-too-early.md) | a restore was redated to before it happened |
| [mason-7](mason-7-a-second-override-changes-an-old-row.md) | a second override changed the row of the first |
| [mempool-1](mempool-1-a-full-cluster-stops-a-settlements-bump.md) | a full cluster stops a settlement's automatic bump |
| [merge-1](merge-1-an-override-loses-an-emptied-shards-totals.md) | an override loses the forwarding totals of an emptied shard |
| [miller-1](miller-1-a-dropped-splice-in-counts-twice.md) | a hub's splice-in that a bump has dropped counts twice |
| [miller-10](miller-10-a-dead-payout-cannot-be-cancelled.md) | a dead payout cannot be cancelled unless it is the first of its batch |
| [miller-11](miller-11-a-bump-past-its-budget-is-accepted.md) | a bump past its budget is accepted if the settlement has a child |
| [miller-12](miller-12-no-room-for-the-change.md) | a hub's accepted splice-in fails after a withdrawal that the node allowed |
| [miller-13](miller-13-a-refund-stops-at-the-budget.md) | an abandoned settlement's refund stops at the budget, and cannot be bumped |
| [miller-14](miller-14-a-payout-waits-in-silence.md) | a payout waits behind a purchase with no reason |
| [miller-2](miller-2-nothing-follows-a-failed-round.md) | after one failed round, a settlement is never tried or bumped again |
| [miller-3](miller-3-a-settlement-that-is-never-locked.md) | a peer that never locks or buries a settlement raises no alarm |
| [miller-4](miller-4-a-failed-bump-leaves-members-out.md) | after a bump that came to nothing, members read as left out |
| [miller-5](miller-5-a-half-has-the-wrong-number.md) | the members of a halved settlement name the wrong one, and lose an ordered child |
| [miller-6](miller-6-a-second-restore-books-a-deposit.md) | a second restore booked a sweep as a deposit |
| [miller-7](miller-7-a-negotiated-splice-out-is-spendable.md) | a splice-out counts as spendable while it is negotiated |
| [miller-8](miller-8-a-child-strands-the-change.md) | a cheap child strands the hub's change |
| [miller-9](miller-9-a-payment-costs-a-place-in-a-bump.md) | a payment in flight throws an honest member out of a bump |
| [million-1](million-1-phones-fail-to-connect.md) | phones fail to connect after a machine is killed |
| [million-2](million-2-bumps-ratchet-over-the-market.md) | a settlement's bumps ratchet over the market |
| [million-3](million-3-a-full-machine-does-not-know-it.md) | a full machine does not know it, and its peers fill the other doors |
| [money-1](money-1-stranger-freezes-a-balance.md) | a stranger freezes a customer's balance with payments that fail |
| [money-2](money-2-abort-ends-a-bond.md) | a replacement that is aborted and made again has no bond |
| [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md) | a payer bloats its commitment after the forward, and takes the payment back |
| [money-4](money-4-cheap-splice-on-a-large-channel.md) | a cheap splice on a large channel still lets a payer take its HTLC back |
| [money-5](money-5-small-rise-gives-up-payments.md) | a rise from 5 to 6 sat/vB gives up 1,140,000 sat |
| [money-6](money-6-a-splice-in-lifts-the-limit-on-fees.md) | a splice-in lifts the limit on what a customer can burn |
| [moves-1](moves-1-an-overridden-target-loses-the-moved-rows.md) | a target that is overridden to before its copy loses the moved rows |
| [moves-2](moves-2-two-groups-own-a-forgotten-merge.md) | two groups own the slots of a first merge that only its silent target remembers |
| [network-1](network-1-a-path-key-ends-the-connection.md) | a blinded payment takes a routing peer offline |
| [network-8](network-8-core-lightning-weighs-the-funding-input.md) | Core Lightning 26.12 refuses our splice-outs |
| [notary-1](notary-1-a-signed-splice-says-it-waits.md) | a signed splice still said what it had waited for |
| [notary-2](notary-2-an-early-bump-is-dropped.md) | a bump past the budget succeeded, and was dropped together with a good one |
| [notary-3](notary-3-a-purchase-waits-in-silence.md) | a purchase of capacity waited behind the hub's own request, with no reason and no end |
| [notary-4](notary-4-one-key-for-two-swap-ins.md) | one key named two swap-ins |
| [notary-5](notary-5-a-power-cut-after-a-checkpoint-loses-forwards.md) | a power cut soon after a checkpoint took forwards out of the history |
| [oath-1](oath-1-a-debt-is-paid-twice.md) | a customer has a sound hub pay one debt twice, or halts it |
| [oath-10](oath-10-a-denied-payment-leaves-no-sign.md) | a hub that denies having collected a payment leaves no sign |
| [oath-2](oath-2-a-note-is-paid-to-strangers.md) | a restored hub pays one note to every stranger that has named its funding |
| [oath-3](oath-3-a-member-robs-a-hub-after-a-false-death.md) | a member robs a hub that has taken a live settlement for dead |
| [oath-4](oath-4-a-hub-keeps-what-the-policy-rules-out.md) | a hub keeps a payment that the policy rules out |
| [oath-5](oath-5-a-forged-close.md) | a forged close hides the theft of a first payment |
| [oath-6](oath-6-a-withdrawal-passes-for-a-close.md) | a stranger takes a withdrawal out of the export |
| [oath-7](oath-7-a-hub-writes-any-sum.md) | a hub writes any sum into a wallet's books |
| [oath-8](oath-8-unfunded-channels-use-up-the-towers-token.md) | zero-conf channels that are never funded have no bound, and use up the tower's token |
| [oath-9](oath-9-a-strangers-standing-orders-are-written-with-no-price.md) | a stranger's standing orders are written with no price |
| [olddisk-1](olddisk-1-a-given-up-output-leaves-its-payment-pending.md) | a payment of about 580 sat stays pending for ever |
| [open-restore, vault-trust](open-restore-and-vault-trust.md) | a phone that is lost during a payment, and a vault that is silent or lies |
| [operator-1](operator-1-add-beside-a-low-disk.md) | with one disk low, `cluster add` makes the hub refuse every payment |
| [operator-10](operator-10-settled-too-soon.md) | `cluster status --wait` says settled before a restarted machine has joined |
| [operator-11](operator-11-no-backup-for-a-closing-channel.md) | a channel that is force-closing at the upgrade never gets its backup |
| [operator-12](operator-12-old-token-not-copied.md) | a machine added during a rotation refuses the old token |
| [operator-2](operator-2-one-warming-server-stops-the-hub.md) | after a power cut, one chain server that is warming up stops the whole hub |
| [operator-3](operator-3-a-copy-from-before-the-first-start.md) | a copy from before the first `run` restores as an empty node, with no warning |
| [operator-4](operator-4-restored-payer-says-failed.md) | a restored node reports a payment that was paid as `failed` and retryable |
| [operator-6](operator-6-a-cursor-skips-events.md) | a stored cursor silently skips events after a restore |
| [operator-8](operator-8-drains-at-once.md) | drains at one moment, or on a stale list, leave fewer than three machines |
| [operator-9](operator-9-a-restart-forgets-an-open-channel.md) | a restart makes a restored node forget that a peer has yet to close |
| [ops-11](ops-11-new-hub-has-no-reserve.md) | a new hub that is well funded has no reserve, and pages its operator |
| [ops-2](ops-2-settled-on-an-old-disk-stays-paid.md) | on a restored disk a hold invoice is settled, and stays `paid` while its payer is refunded |
| [ops-3](ops-3-a-machine-that-no-peer-reaches.md) | a machine whose address for peers is down keeps its leads, and its phones are sent to it for ever |
| [ops-5](ops-5-sibling-commitment-taken-for-its-own.md) | on a disk that lacks a splice, a channel of c30e0fd takes its sibling's commitment for its own |
| [ops-8](ops-8-format-4-transactions-are-never-bumped.md) | what c30e0fd sent, and is unmined at the upgrade, can never be bumped |
| [override-1](override-1-the-payees-shard-forgets-a-forward.md) | the hub loses a forward that only the payee's shard has forgotten |
| [override-2](override-2-the-payers-shard-forgets-a-preimage.md) | the hub loses a forward whose preimage only the payer's shard has forgotten |
| [override-3](override-3-the-payers-shard-forgets-a-failure.md) | a payer closes for a forward whose failure its shard has forgotten |
| [override-4](override-4-a-preimage-for-a-lost-channel-is-dropped.md) | the hub drops the preimage of a forward whose payer's whole channel is lost |
| [override-5](override-5-a-parked-forward-goes-by-a-younger-channel.md) | a forward that a backup has as parked is refunded, though a younger channel carried it |
| [override-6](override-6-a-second-override-loses-a-gain.md) | a second override loses the entry of a collected forward |
| [override-7](override-7-a-carried-first-payment-is-refunded.md) | a first payment is refunded while a known channel carries it |
| [pages-1](pages-1-a-reorg-between-two-pages.md) | a reorg between two pages of `ListTransactions` repeats or omits a transaction |
| [paths-1, paths-2, paths-5](paths-1-charges-that-lapse-too-soon-or-never.md) | faults in the charges that wait for a splice |
| [paths-3, paths-4](paths-3-a-second-hub-is-passed-over.md) | a phone's second hub is passed over |
| [payments-2](payments-2-a-phone-forwards.md) | a phone forwards any HTLC, so its hub can rob it |
| [payments-3](payments-3-a-peer-burns-our-balance-as-fees.md) | nothing bounds a commitment's whole fee |
| [payments-4](payments-4-held-call-pays-after-a-failure.md) | a call that was held up between machines pays after its key has reported a failure |
| [payments-5](payments-5-a-drained-opener-keeps-its-rate.md) | a drained opener never raises the commitment's rate |
| [payments-6](payments-6-arriving-money-is-refused-for-good.md) | money that has just arrived is refused for good |
| [payments-7](payments-7-a-wait-for-each-channel.md) | a sleeping payee is waited for once for each of its channels |
| [payments-8](payments-8-a-limit-of-zero.md) | a quoted fee of 0, sent as the limit, is no limit |
| [payments-9](payments-9-closed-channel-hides-a-refusal.md) | an old, closed channel hides why a payment was refused |
| [peer-2](peer-2-long-reasons-stop-a-shard.md) | a stranger stops a shard for good with long failure reasons |
| [peer-3](peer-3-a-stranger-chooses-the-expiry.md) | a stranger has the hub force-close a sleeping customer's channel |
| [peer-4](peer-4-reconnecting-holds-up-a-machine.md) | one peer holds up a machine for seconds, by reconnecting or by refused openings |
| [peer-5](peer-5-invented-splice-fills-the-wallet.md) | a peer's splice with an invented coin fills the wallet's balance |
| [peer-6](peer-6-unfunded-channels-in-the-balance.md) | unfunded channels overflow the balance, and page the operator |
| [peer-7](peer-7-warnings-fill-the-log.md) | a stranger writes 65 MB a second to the log |
| [penalty-never-outbids-a-timeout](penalty-never-outbids-a-timeout.md) | A penalty never outbids the cheat's unmined timeout |
| [pending-1](pending-1-a-close-that-the-wallet-hears-of-late.md) | a close that the wallet hears of late stays pending for ever |
| [pledge-1](pledge-1-the-total-counts-money-twice.md) | for a moment, the total counted money twice or not at all |
| [pledge-2](pledge-2-the-history-does-not-add-up-after-a-force-close.md) | after a force-close the history did not add up |
| [pledge-3](pledge-3-the-history-lacks-the-fee-of-a-bump.md) | the history lacked the fee with which a phone bumped its peer's splice |
| [pledge-4](pledge-4-a-policy-refuses-an-offer-that-has-room.md) | a policy's range refused an offer's payments though the channel had room |
| [pledge-5](pledge-5-a-force-close-puts-a-sent-payment-back-in-the-total.md) | a force-close put a payment in flight back into the total |
| [pledge-6](pledge-6-a-resumed-wallet-keeps-a-payment-pending.md) | a resumed wallet kept a finished payment pending for 460 blocks |
| [pledge-7](pledge-7-a-resumed-wallet-cancels-a-paid-invoice.md) | a resumed wallet cancelled a paid invoice |
| [pledge-8](pledge-8-a-restored-phone-pays-an-offer-twice.md) | a restored payer paid an offer twice |
| [ploys-1](ploys-1-no-margin-no-early-close.md) | an opener that pays just the market switches off a phone's early close |
| [ploys-2](ploys-2-a-phone-holds-through-a-rise.md) | a phone that holds a payment through a slow rise loses it |
| [ploys-3](ploys-3-both-sides-fill-the-close.md) | our outputs and the peer's allowance each fill the close |
| [plumb-1](plumb-1-a-limited-sweep-starves-a-payee.md) | a sweep that its fee limit holds up keeps a payment from its payee |
| [plumb-2](plumb-2-one-limit-holds-up-anothers-opening.md) | one caller's fee limit holds up another's opening |
| [plumb-3](plumb-3-held-payments-stop-named-peers.md) | a stranger's held payments stop a hub's named peers |
| [plumb-4](plumb-4-a-limit-before-finalize-stops-all-bumps.md) | a transaction with a fee limit from before `finalize` is never bumped |
| [plumb-5](plumb-5-a-repaid-push-still-reads-as-owed.md) | a push that the hub has repaid still reads as owed |
| [porter-1, porter-2, porter-3, porter-4, porter-5](porter-1-a-second-hub-holds-a-payment.md) | faults in the fixes of daily-7, unlisted-24 and manual-6 |
| [porter-3 and porter-4](porter-3-tokens-and-webhooks.md) | a token paid for others' channels, and two fixes waited for `cluster finalize` |
| [porter-6](porter-6-a-small-output-keeps-a-close-open.md) | a small output kept a force-close open for months |
| [potter-1](potter-1-closes-compete-for-a-coin.md) | a phone's closes compete for a coin, and the wrong one keeps it |
| [pouch-1](pouch-1-a-deep-reorg-goes-unnoticed.md) | a deep reorg goes unnoticed on a server that never saw the old branch |
| [pouch-2](pouch-2-a-reorg-hides-a-cooperative-close.md) | after a reorg, a cooperative close is in no balance and is never bumped |
| [pouch-3](pouch-3-a-reorg-hides-a-restored-balance.md) | after a reorg, a restored node shows nothing and has no doubt |
| [pouch-4](pouch-4-a-settlement-is-dropped-after-two-weeks.md) | after 2,016 blocks a hub stops sending its signed settlement |
| [pouch-5](pouch-5-a-rate-from-before-the-sleep.md) | a phone that wakes with no network withdraws at the rate of the day that it fell asleep |
| [pouch-6](pouch-6-double-spent-settlement.md) | after a deep reorg the hub double-spends its own locked settlement |
| [pouch-7](pouch-7-lost-parents-and-grandchildren.md) | a bump is refused as an orphan, and a beaten transaction's grandchild is counted |
| [power-1](power-1-failed-flush-trusted-from-the-cache.md) | one failed write, a restart and a reboot, and the node never starts again |
| [power-2](power-2-interrupted-init.md) | an interrupted `init` leaves a directory that can be neither made nor started |
| [power-3](power-3-manifest-lost-in-a-start.md) | a power cut in a start can lose the store's manifest |
| [power-4](power-4-parents-not-flushed.md) | `init` does not flush the parents that it makes |
| [power-5](power-5-zeros-pass-for-a-frame.md) | zeros pass for a frame at one offset, and a torn write is refused as corruption |
| [power-6](power-6-first-start-of-an-old-directory.md) | an interrupted first start of a directory of c30e0fd is refused for good |
| [prism-1](prism-1-a-cancelled-invoice-of-an-address-is-paid.md) | a cancelled invoice of an address was paid all the same |
| [prism-2](prism-2-an-offer-with-a-long-description-serves-few-payers.md) | an offer with a long description served two payers in ten seconds |
| [prism-3](prism-3-an-invoice-no-longer-names-the-second-hub.md) | a wallet's invoices no longer named its second hub |
| [prism-4](prism-4-a-second-hubs-trampoline-meets-the-same-path.md) | a phone with two hubs waited twice for an offer's payee, and paid the trampoline's price |
| [prism-5](prism-5-pay-all-uses-up-a-link.md) | `pay all` uses up a link that answers once, and leaves out the comment |
| [prism-6](prism-6-pay-all-sends-half.md) | `pay OFFER all` sends half of a wallet that has two channels |
| [probe-1](probe-1-a-false-funding-passes-for-proof.md) | a stranger turns all of a lone hub's open invoices `unknown`, on a current disk |
| [probe-2](probe-2-a-wrong-clock-stays-confirmed.md) | a wrong clock that was outvoted stays confirmed, and outvotes a right one |
| [probe-3](probe-3-a-younger-channel-proves-nothing.md) | after a restore, what was paid over a younger channel reads `open` and `failed` for good |
| [probe-4](probe-4-an-upgrade-counts-as-an-override.md) | a plain upgrade of a cluster holds a payment to a sleeping phone for 162 blocks |
| [probe-5](probe-5-a-final-failure-paid-under-another-key.md) | on a disk that is proved old, a payment that was made under a second key reads `failed` |
| [probe-6](probe-6-a-returned-payment-stays-unknown.md) | a hub's payment that came back stays `unknown` |
| [promises-1 to promises-4](promises-1-sound-nodes-run-the-code-for-lost-state.md) | sound nodes run the code for lost state |
| [provider-1](provider-1-an-invoice-that-names-two-hubs-buys-no-room.md) | an invoice that named two hubs bought no room |
| [provider-2](provider-2-a-full-phone-takes-a-used-phrase-for-new.md) | a phone with a Bitcoin node took a used phrase for a new one |
| [pulses-1](pulses-1-a-far-machine-keeps-its-leads.md) | a machine whose links have become slow never gives up its leads |
| [pulses-2](pulses-2-a-link-that-stalls-is-trusted-again.md) | a link that connects and then stalls is never avoided |
| [pulses-3](pulses-3-a-stalling-machine-gets-its-leads-back.md) | a machine that keeps stalling gets its leads back each time |
| [purse-1, purse-2](purse-1-the-reserve-waits-in-a-slow-withdrawal.md) | the reserve waited in a slow withdrawal, and was cut from a swap-in |
| [purse-3, purse-4](purse-3-arrears-were-left-out-of-two-checks.md) | what a spend pays for its ancestors was left out of two checks |
| [purse-5](purse-5-an-opener-burns-its-bond-as-a-fee.md) | an opener burnt its bond as the commitment's fee |
| [push-1](push-1-a-restored-hub-forgets-a-push.md) | a restored hub forgets a payment that it has collected and not yet spliced in |
| [push-2](push-2-no-money-is-kept-for-a-debt.md) | the wallet keeps nothing for a debt that a new channel is to repay |
| [quarry-1 and scroll-7](quarry-1-a-joined-payment-cannot-be-cancelled.md) | a payment that had joined a splice could not be cancelled |
| [quarry-2](quarry-2-a-closing-total-drops-its-fraction.md) | a closing channel's total drops its fraction of a satoshi |
| [quarry-3](quarry-3-a-held-coin-makes-the-wallet-empty.md) | a hub stops forwarding for a block while a settlement holds its only coin |
| [quarry-4](quarry-4-a-member-that-reconnects-leaves.md) | a member that reconnects within one Step leaves its settlement |
| [queue-1](queue-1-a-restored-hub-leaves-a-queued-push-unpaid.md) | a restored hub leaves a queued push unpaid |
| [quorum-1](quorum-1-any-start-wipes-the-last-word.md) | any start wipes the last word |
| [quorum-2](quorum-2-a-mute-machine-is-never-spared.md) | a machine that can be dialled and sends nothing is never spared |
| [quorum-3](quorum-3-a-stop-withdraws-the-word.md) | a machine that stops itself withdraws its word |
| [quorum-4](quorum-4-a-witness-that-never-asked.md) | a machine that restarted while another was away can never vouch for it |
| [quorum-5](quorum-5-a-second-rollback-leaves-no-sign.md) | a second rollback, to a later snapshot, leaves no sign |
| [quota-1](quota-1-unsigned-failures-give-a-fresh-quota.md) | a payee gets a fresh quota for failures that it does not sign |
| [raft-1](raft-1-override-outvotes-the-survivor.md) | an override lets two empty machines outvote the survivor, and the hub comes up with nothing |
| [raft-10](raft-10-a-deaf-machine-is-recalled.md) | a machine that can send but not receive is recalled, and the next restart stops the hub |
| [raft-11](raft-11-an-unused-override-lingers.md) | an override that came to nothing keeps the second machine from returning |
| [raft-2](raft-2-one-cut-link.md) | one cut link between two machines hangs payments, and then loses them |
| [raft-3](raft-3-copies-flood-a-narrow-link.md) | on links of 100 or 200 Mbit/s a machine that is behind never catches up |
| [raft-4](raft-4-copies-restart-on-a-slow-disk.md) | on a disk whose flushes take 0.2 s an emptied machine never catches up |
| [raft-5](raft-5-no-election-on-a-slow-disk.md) | no leader is elected if a needed voter's flush takes 0.8 s |
| [raft-6](raft-6-a-blocked-log-holds-peers.md) | a machine whose standard error blocks keeps its phones, and serves none |
| [raft-7](raft-7-a-mute-adviser.md) | a first machine that cannot dial stops all moves |
| [raft-8](raft-8-two-advisers.md) | after 10 minutes of one cut link, replicas move to and fro |
| [raft-9](raft-9-add-waits-for-a-hung-disk.md) | `cluster add` and `cluster drain` hang while one machine's disk does |
| [rates-1](rates-1-closing-offer-before-our-shutdown.md) | a busy node refuses Core Lightning's closing offer after a reconnection |
| [reader-1](reader-1-a-long-mild-surge-goes-on-refusing.md) | a long, mild surge goes on refusing for 20 s after it ends |
| [reader-1](reader-1-quick-blocks-starve-an-export.md) | an export never answers while empty blocks come quickly |
| [rebalance-1](rebalance-1-restarts-put-off-a-rebalancing.md) | a restart in each block put off a rebalancing for good |
| [receipt-1 to receipt-4](receipt-1-holes-in-the-receipts.md) | holes in the receipts of a restored hub |
| [receipt-5](receipt-5-two-channels-with-the-same-keys.md) | two younger channels of one peer get the same identity |
| [record-4](record-4-splice-fails-if-the-phone-is-a-block-ahead.md) | a newcomer's splice fails for good if the phone reads a block first |
| [record-7](record-7-abandoned-opening-has-no-last-event.md) | an abandoned opening has no last event |
| [record-8](record-8-reorg-fails-a-queued-splice-in.md) | a reorg of one block fails an accepted splice-in |
| [record-9](record-9-standard-splice-never-fits-its-pause.md) | a standard splice-in of a few coins is accepted and never fits its pause |
| [recorder-1](recorder-1-a-hub-keeps-what-a-payee-did-not-take.md) | a hub keeps what the payee of a trampoline payment did not take |
| [recorder-2](recorder-2-a-first-payment-joins-two-payers.md) | a first payment joins one payer's part to another's whole payment |
| [recorder-3, recorder-4, recorder-5, recorder-6, forwards-1, forwards-2, unlisted-7, suspects-7, hunches-1, backups-11](recorder-3-lost-forwards-were-matched-by-hash.md) | lost forwards were matched by their hash |
| [reel-1](reel-1-a-slow-clock-cancels-a-paid-invoice.md) | a resumed phone with a slow clock cancels a paid invoice |
| [reel-2](reel-2-a-second-resume-closes-an-idle-channel.md) | a second resume closes a channel that had no payment |
| [reel-3](reel-3-a-retry-that-is-waiting-for-the-hub-when.md) | a retry that is waiting for the hub when the hub proves the state stale ends as `rejected` for good, though its key has paid |
| [network-4, network-5](refused-broadcasts.md) | a close ran toward a ban by its server, and a child waited a block |
| [relay-1](relay-1-a-restored-hub-loses-a-settled-relay.md) | a restored hub loses a relay whose parts settled only in the lost state |
| [relay-2](relay-2-an-overridden-shard-drops-a-preimage.md) | an overridden shard drops the preimage of an HTLC that it has not locked in |
| [relay-3](relay-3-an-absent-routing-peer-fails-a-payment-for-good.md) | one offline or drained routing peer fails a payment for good |
| [relay-4](relay-4-an-unknown-outcome-is-reported-as-failed.md) | a payment with an undecided part is reported as failed |
| [relay-5](relay-5-the-parts-of-a-lost-relay-are-not-booked.md) | the parts of a relay that an override has lost are not booked |
| [relay-6](relay-6-an-offline-payee-is-retried-by-trampoline.md) | a payment to an offline peer of the hub is retried at the trampoline price |
| [relic-1](relic-1-a-copy-of-a-quiet-hub-starts.md) | a copy of a quiet hub started beside its original |
| [relic-2](relic-2-a-dropout-leaves-the-state-open.md) | a dropout of 2.5 s leaves a stopping wallet's state open |
| [relic-3](relic-3-a-front-listens-before-it-answers.md) | a starting front listened for seconds before it answered |
| [relic-4](relic-4-a-sweep-before-finalize-takes-what-it-should-keep.md) | until an upgrade is finalized, the cold sweep takes what it should keep |
| [relic-5](relic-5-many-withdrawals-pass-the-hubs-quota.md) | many withdrawals passed the hub's quota for backups |
| [relics-1](relics-1-a-hair-of-margin.md) | a commitment 1 sat/kw over the market switches off a phone's early close |
| [relics-2](relics-2-a-phone-with-no-coin-holds-through-a-rise.md) | a phone with no coin holds a payment while the market passes its commitment |
| [relics-3](relics-3-a-forced-close-is-also-signed.md) | an early closing offer forces the close, and is then signed too |
| [relics-4](relics-4-a-napping-phone-never-closes-early.md) | a phone that naps never makes the early close for a held payment |
| [relics-5](relics-5-short-spells-never-recall-a-coin.md) | a phone that runs for seconds at a time never recalls its coin |
| [reload-1](reload-1-a-phone-quoted-the-old-price.md) | after a reload, a connected phone quotes the old trampoline price |
| [replicas-2, replicas-3](replicas-2-founding-for-ever.md) | a founder without the control group counted as new at every start |
| [replicas-6, suspects-3, replicas-8](replicas-6-an-old-sideline-outlives-an-override.md) | a machine that an override had passed over still vouched |
| [replicas-7, 10, 11, fringe-3](replicas-7-a-live-replica-is-dropped.md) | an operator's step stopped a group, never ended, or was refused |
| [report-2](report-2-a-slow-clock-dates-the-books.md) | a slow clock dates the books |
| [report-4, report-6, provider-5](report-4-each-call-guesses-a-codes-kind.md) | scanned codes that were misread or refused |
| [report-7](report-7-a-burst-of-payments-arrives-one-at-a-time.md) | a burst of large payments arrived one splice at a time |
| [reports-1](reports-1-a-light-phone-with-no-estimate.md) | a light phone was robbed if its server had no fee estimate |
| [reports-3, roots-6](reports-3-a-fast-clock-spoils-later-updates.md) | a moment with a fast clock does lasting damage |
| [reports-4](reports-4-hard-links-and-other-faults-of-files.md) | reports-4 and other faults of a node's files |
| [reports-6](reports-6-a-dead-hub-blocks-a-purchase.md) | a channel to a dead hub keeps a wallet from buying one |
| [reports-7](reports-7-one-deposit-blocks-all-swap-ins.md) | one awkward deposit blocked all later swap-ins |
| [reports-8](reports-8-an-offer-spoils-a-uri.md) | a BOLT 12 offer in `lightning=` makes a URI unpayable |
| [reserve-1](reserve-1-pinned-closes-hold-a-small-reserve.md) | pinned closes hold every coin of a small reserve, and another channel's payment is lost |
| [resize-1, funds-9, funds-10](resize-1-the-reserve-was-never-set-aside.md) | the anchor reserve was only whichever coins had the right size |
| [resize-10](resize-10-a-refused-bump-raises-the-fee-limit.md) | a refused bump still raised the request's fee limit |
| [resize-11](resize-11-a-splice-in-that-no-settlement-can-fund.md) | a hub accepted a splice-in that no settlement could fund |
| [resize-12, servers-14](resize-12-a-lost-funding-repaid-too-little.md) | the end of a channel whose funding never came |
| [resize-13](resize-13-drafts-are-spoiled-in-turn.md) | one peer held a settlement up by spoiling its drafts in turn |
| [resize-2 and push-2](resize-2-anchors-are-cut-from-a-customers-money.md) | the hub used money that it owed |
| [resize-3](resize-3-accept-rules-refuse-a-repayment.md) | a wallet's `accept` rules refused the channel that repaid it |
| [resize-4, suspects-14, routing-8](resize-4-two-doubts-that-did-not-end.md) | doubts after a restart that did not end |
| [resize-5](resize-5-a-push-frees-a-payouts-money.md) | a payment that was spliced in freed the money of the payout beside it |
| [resize-6](resize-6-a-members-splice-in-shows-twice.md) | a member's balance showed a splice-in twice |
| [resize-7](resize-7-a-members-coin-is-never-spent-back.md) | a coin that was signed into a withheld settlement never came back |
| [resize-8](resize-8-one-payouts-fee-fails-the-next.md) | one payout's fee was paid with the next one's money |
| [resize-9 and suspects-25](resize-9-sales-ignore-the-hubs-settings.md) | sales ignored the largest channel and a channel's own fee |
| [restore-1](restore-1-a-pruned-keysend-is-taken-again.md) | a keysend whose invoice has been pruned is taken a second time |
| [restore-1, restore-3, restore-4 and restore-6](restore-1-adopted-transactions-are-mishandled.md) | a restored wallet mishandled what it found in the mempool |
| [restore-2](restore-2-a-recalled-splice-in-counts-twice.md) | a member's recalled splice-in counted twice |
| [restore-2](restore-2-an-override-leaves-a-payment-pending.md) | after an override that lost records, a payment of the hub's stays pending for good |
| [restore-5](restore-5-a-debt-freezes-the-hubs-own-money.md) | a small debt froze the hub's own money |
| [restore-7](restore-7-an-old-receipt-collects-from-a-second-payer.md) | an old receipt collects from a second payer |
| [review-1](review-1-payments-over-a-signed-close.md) | a restored node takes payments over a close that it had signed |
| [review-2](review-2-short-spells-never-enforce-a-claim.md) | a phone that runs only in short spells never enforces a claim |
| [review-3](review-3-a-cheap-close-loses-its-alarm.md) | a close at 1 sat/vB loses its alarm with the connection |
| [review-5](review-5-a-cluster-trusts-its-disk-after-an-override.md) | after an override a cluster trusts its disk, and may publish revoked commitments |
| [review-7](review-7-each-close-pays-the-settlement.md) | each close on an unmined settlement pays all its arrears again |
| [review-8](review-8-a-dropped-feature-bit.md) | a hub that drops its feature bit gets HTLCs with no prepaid timeout |
| [review-9](review-9-hindered-is-never-cleared.md) | two brief hindrances fail a request |
| [rise-9](rise-9-a-phone-closes-early-for-its-own-payments.md) | a phone with a reserve closed its channel early for its own payments |
| [roll-1](roll-1-a-retry-under-another-token-pays-twice.md) | a retry under a successor token paid twice |
| [roll-11](roll-11-a-silence-ends-the-wait-for-forwards.md) | a silence or a restart ended the wait for a drained machine's forwards |
| [roll-12](roll-12-a-splice-outlives-a-revocation.md) | a splice call could outlive `token revoke` |
| [roll-13](roll-13-a-rehearsal-replaces-the-mark.md) | a rehearsal's copy replaced the real machine's mark |
| [roll-14](roll-14-a-young-front-hides-a-loss.md) | a young front that was down at a promotion hid a loss |
| [roll-15](roll-15-a-timed-out-payment-counts-as-delivered.md) | a payment that timed out after its preimage still counted as delivered |
| [roll-16](roll-16-bumps-pass-a-callers-fee-limit.md) | automatic bumps pass a caller's fee limit |
| [roll-17](roll-17-a-withdrawn-offer-comes-back.md) | a withdrawn offer was payable again after a restore |
| [roll-18](roll-18-a-cancelled-candidate-and-an-ignored-feerate.md) | a cancelled candidate looked alive, and a feerate was ignored in silence |
| [roll-19](roll-19-a-panic-outside-a-step.md) | a panic in the curve engine or in an effect ended the process |
| [roll-2](roll-2-a-retried-offer-is-paid-twice-after-a-restore.md) | a retried offer was paid twice after a restore |
| [roll-20](roll-20-nothing-scrubs-a-lone-node.md) | nothing scrubbed a lone node |
| [roll-22](roll-22-a-stranger-shuts-out-a-wallets-address-and-offers.md) | a stranger could shut out a wallet's address and offers |
| [roll-23](roll-23-blocks-with-room-and-evicted-parents.md) | blocks with room ratcheted a settlement's fee, and an evicted parent's child waited |
| [roll-24](roll-24-an-offers-key-signs-in-variable-time.md) | an offer's key signed in variable time |
| [roll-25](roll-25-refusals-for-missing-inputs.md) | 44 refusals for `missingorspent` in every `harbor.toml` |
| [roll-3](roll-3-a-survivor-that-lacks-old-history-never-serves.md) | a survivor that lacked its old penalty history never served again |
| [roll-4 and sealed-7](roll-4-a-busy-old-phone-keeps-a-restore-out.md) | a phone in use kept its owner's restore out |
| [roll-5](roll-5-a-wallet-at-its-quota.md) | a wallet at its quota could neither pay nor prune |
| [roll-6 and sealed-10](roll-6-a-second-move-forgets-the-first-vault.md) | a vault that was left unheard was never told |
| [roll-7](roll-7-a-restore-drops-the-tower.md) | a restore drops the tower in silence |
| [roll-8](roll-8-a-slow-clock-adds-a-row-to-an-exported-period.md) | a slow clock added a row to an exported period |
| [roll-9](roll-9-a-phone-with-no-vault-cannot-refund.md) | a phone with no vault cannot refund a payment made during a splice |
| [rollback-1, rollback-2](rollback-1-two-phones-after-a-vaults-rollback.md) | after a vault has lost a restore, the replaced phone acts again, and its successor overwrites that |
| [roots-3](roots-3-a-halted-copy-closes-younger-channels.md) | an old directory that is started by mistake closes younger channels |
| [routing-1](routing-1-a-part-of-an-expired-invoice-crashes-its-payee.md) | a part of a payment to an expired invoice crashes its payee at every start |
| [routing-12](routing-12-an-empty-graph-is-called-synced.md) | an empty graph is called synced |
| [routing-2 to 7, 10, 11, 13, reports-5, reports-9, suspects-19, suspects-30, foreign-4](routing-2-final-answers-while-a-way-is-left.md) | payments that can be made fail for good |
| [routing-9](routing-9-a-restart-forgets-a-splicing-channel.md) | a restart forgets a public channel that is being spliced |
| [ruses-1](ruses-1-an-opener-makes-the-jump-itself.md) | an opener makes the jump in fees itself, by `update_fee` |
| [ruses-2](ruses-2-a-forfeit-hidden-in-an-htlc.md) | a payer hides its forfeit in an HTLC, and a parked commitment robs the hub again |
| [ruses-3](ruses-3-a-held-forward-on-a-cheap-splice.md) | a held forward outlasts a slow rise on a cheap splice |
| [ruses-4](ruses-4-a-held-pile-through-a-slow-rise.md) | many small forwards that are held through a slow rise are given up |
| [ruses-6](ruses-6-an-early-close-is-not-paid-for.md) | the early close for a held forward is published, and never paid for |
| [ruses-7](ruses-7-an-early-close-is-over-its-own-limit.md) | under about 450,000 sat, an early close already costs more than the hub will pay |
| [ruses-8](ruses-8-early-closes-wait-for-coins.md) | many early closes wait for coins until the rise has passed them |
| [saddler-1](saddler-1-a-pruning-server-strands-a-restore.md) | a restore is stuck once its pruned server prunes further |
| [report-1, report-3, provider-1, provider-3, provider-4, provider-6, network-6](sales-decided-too-early.md) | sales and waits rested on what was true earlier, or on a hub that had not been heard |
| [sawyer-1](sawyer-1-a-coin-that-is-out-never-reaches-a-claim.md) | a coin in one close's cheap transaction never reached another's claim |
| [scale-1, scale-2, scale-3](scale-1-one-machines-fault-spreads.md) | one machine's flipped bit or panic spread to the hub |
| [scribe-1](scribe-1-a-repeated-splice-is-charged-again.md) | a repeated splice is charged again |
| [scribe-2 and scribe-3](scribe-2-coins-for-the-reserve-refuse-a-spend.md) | the coins that were to be cut for the reserve had a spend refused |
| [scripts-2](scripts-2-a-spliced-channel-leaves-the-graph.md) | a spliced channel leaves the graph |
| [The scripts](scripts.md) | the scripts of earlier bugs against 0.6.0, and the tests that replace those that stopped |
| [scroll-1](scroll-1-an-invoice-for-nearly-all-the-room-cannot-be-paid.md) | an invoice for nearly all the room of two channels could not be paid |
| [scroll-2](scroll-2-a-joined-splice-changes-its-status-with-no-event.md) | a splice that had joined another changed its status with no event |
| [scroll-3](scroll-3-a-renewal-revives-a-secret.md) | renewing an expired token revives an earlier secret |
| [scroll-4](scroll-4-an-unlimited-tokens-spending-overflows.md) | an unlimited token's spending overflows |
| [scroll-5](scroll-5-everything-leaves-a-splice-out-behind.md) | a withdrawal of everything leaves a confirmed splice-out behind |
| [scroll-6](scroll-6-an-invoice-for-two-channels-never-buys-room.md) | an invoice for two channels never bought room |
| [scroll-7](scroll-7-a-joined-payment-cannot-be-cancelled.md) | a payment that had joined a splice could not be cancelled |
| [sealed-1](sealed-1-a-resumed-phone-gives-back-a-paid-invoice.md) | a resumed phone gave back a paid invoice |
| [sealed-10](sealed-10-a-vault-that-was-left-twice.md) | a vault that was left twice was never told |
| [sealed-11](sealed-11-a-stop-leaves-the-state-open-after-one-reset.md) | an orderly stop leaves the state open after one reset |
| [sealed-12](sealed-12-a-full-wallet-cannot-leave.md) | a full wallet could not leave its vault |
| [sealed-13](sealed-13-no-phone-is-asked-to-seal.md) | after a failover no phone was asked to seal |
| [sealed-14](sealed-14-a-write-that-no-standby-has.md) | on mainnet the vault acknowledged a write that no standby had |
| [sealed-15](sealed-15-a-run-ends-before-the-vault-has-the-wallet.md) | a run ended before the vault had the wallet |
| [sealed-16](sealed-16-a-wallet-is-superseded-by-its-predecessor.md) | a wallet was superseded by its own dead predecessor |
| [sealed-2](sealed-2-a-protected-wallet-is-too-large-to-restore.md) | a protected wallet was too large to restore |
| [sealed-3, 4, 5 and 13](sealed-3-an-old-primary-stops-the-vault.md) | the vault did not follow a failover of PostgreSQL |
| [sealed-4](sealed-4-a-vault-stays-down-after-a-failover.md) | the vault stayed down if the primary first lost its standbys |
| [sealed-5](sealed-5-a-silent-host-with-two-addresses.md) | a silent host with two addresses kept the vault down |
| [sealed-6](sealed-6-a-woken-phone-waits-on-a-dead-connection.md) | a woken phone waits 10 s on a dead connection to its vault |
| [sealed-7](sealed-7-a-phone-in-use-cannot-be-replaced.md) | a phone that was in use could not be replaced |
| [sealed-8](sealed-8-a-restored-hub-does-not-wait-for-its-vault.md) | a restored hub did not wait for a vault that was restarting |
| [sealed-9](sealed-9-a-hubs-machines-cut-each-other-off-from-the-vault.md) | a hub's machines cut each other off from the vault |
| [seam-1](seam-1-a-restore-leaves-an-addresses-invoice-open.md) | a restore left the invoice of a Lightning address open, and it was paid twice |
| [seam-2](seam-2-a-new-price-strands-a-queued-purchase.md) | a new price stranded every queued purchase of capacity |
| [seam-3](seam-3-a-rotated-token-cannot-find-its-payment.md) | a rotated token was told that its own payment did not exist |
| [seam-4](seam-4-a-hub-with-a-token-key-sells-capacity-to-anybody.md) | a hub with a token key sells capacity to anybody |
| [seam-5](seam-5-a-long-key-ends-the-lists.md) | a long key ended the lists of payments and the history |
| [seam-6](seam-6-a-restored-history-calls-a-balance-a-fee.md) | a restored wallet's history called its whole balance a fee |
| [seam-7](seam-7-any-token-names-a-key-owner-for-an-offer.md) | any token could give `key_owner` with `CreateOffer` |
| [seam-8](seam-8-the-list-of-offers-waits-for-the-chain.md) | an app's list of offers waited for the chain |
| [seams-1](seams-1-cancelled-splice-out-stays.md) | a cancelled splice-out keeps its money if its replacement is over the fee limit |
| [seams-2](seams-2-lnd-closes-to-dust.md) | lnd's close to a P2SH address never ends if it owns 354 to 539 sat |
| [seams-3](seams-3-no-balance-to-clear-a-splice.md) | an end with nothing in the channel never clears its withdrawn splice-in |
| [seams-4](seams-4-close-signed-again-is-never-bumped.md) | one reconnection ends the bumping of a cooperative close |
| [seams-5](seams-5-joined-splice-that-core-lightning-disowns.md) | one cut closes the channel if we have joined Core Lightning's splice-in |
| [seams-6](seams-6-link-that-was-slow-once.md) | a link that was slow when it connected has its first standard splice refused |
| [seams-7](seams-7-withdrawal-stops-the-channel.md) | a phone that wakes after a day withdraws its splice-in, and its channel then carries nothing |
| [seams-8](seams-8-old-disk-cancels-a-mined-splice.md) | a node on an old disk reports a mined splice as cancelled or failed |
| [seed-hub-1](seed-hub-1-a-lost-forward-is-not-booked.md) | a hub from its seed does not book a forward that it has lost |
| [seed-hub-2](seed-hub-2-a-lost-timeout-takes-a-collected-forward.md) | a lost state's timeout takes back a forward that the restored hub has collected |
| [seed-retry-1](seed-retry-1-a-paid-invoice-read-failed.md) | after a restore from the seed, a paid invoice read `failed` |
| [seed-retry-2](seed-retry-2-a-clock-step-hid-a-loss.md) | a clock that stepped back hid a close's loss from the export |
| [seeds-11](seeds-11-a-lost-channel-update.md) | a hub does not replace a channel_update that it has lost |
| [seeds-10902126](seeds-10902126-a-close-is-judged-when-it-is-stored.md) | the simulator judges a close when it is stored |
| [seeds-10902077](seeds-10902077-a-late-repeat-hid-an-excuse.md) | a late repeat hid the excuse for a small HTLC |
| [seeds-11](seeds-11-a-phone-with-a-utxo-closes-early.md) | a phone that has a UTXO closes early, as if it had none |
| [seeds-138279766](seeds-138279766-reorgs-doubled-a-penalty.md) | each reorg doubled the fee of a penalty on an HTLC |
| [seeds-138280000](seeds-138280000-a-phone-crashes-as-two-channels-close.md) | a phone crashes when one channel freezes while another closes |
| [seeds-138280356](seeds-138280356-a-renewal-spent-the-reserve.md) | a hub's reserve ran out, and a renewal had spent some of it |
| [seeds-138280402](seeds-138280402-the-check-counted-a-fulfill-that-never-arrived.md) | the simulator counted a fulfill that never arrived |
| [seeds-138280883](seeds-138280883-our-close-of-a-younger-channel-with-no-peer-storage.md) | a restored node loses its own force-close if the peer keeps no backup |
| [seeds-138281351](seeds-138281351-the-check-takes-a-claim-for-lighter.md) | the simulator takes a claim for lighter than it is |
| [seeds-165](seeds-165-three-seeds-of-one-commit.md) | a bump was never answered, and two checks of the simulator were wrong |
| [seeds-240212729](seeds-240212729-the-check-wanted-a-replaced-splice-pending.md) | the outside check wanted a replaced splice to be pending |
| [seeds-27011206](seeds-27011206-a-reorg-is-a-gap.md) | the simulator did not know that a reorg is a gap |
| [seeds-27011307](seeds-27011307-a-move-hides-a-lost-preimage.md) | a move hides a preimage that an override has lost |
| [seeds-27012016](seeds-27012016-a-restored-hub-loses-a-first-payments-funding.md) | a restored hub lost the funding of a first payment's channel |
| [seeds-27020167](seeds-27020167-a-known-dust-forward-has-no-loss.md) | a dust forward that a stale state still has is not booked as a loss |
| [seeds-27020255](seeds-27020255-a-relay-forgets-parts-that-moved-away.md) | an overridden relay forgets parts that were paid over a channel which has moved |
| [seeds-32](seeds-32-a-refused-payment-raises-a-channels-price.md) | a payment that the payee refuses raises an unpaid channel's price |
| [seeds-4](seeds-4-a-sealed-restore-changes-the-history-id.md) | a sealed restore changes the history id |
| [seeds-459001634](seeds-459001634-a-half-copied-channel.md) | a leaderless shard raised an alarm for a channel that a move had half copied |
| [seeds-75066916](seeds-75066916-the-outside-check-met-a-known-wait.md) | a survivor that was down for a second vouched for nobody |
| [seeds-9100082](seeds-9100082-a-prepaid-claim-is-the-payers-price.md) | the simulator held a prepaid claim to the wrong node's estimate |
| [seeds-95000005](seeds-95000005-the-check-measured-a-claim-after-signing.md) | the simulator measured a claim after it was signed |
| [sentry-1](sentry-1-a-guarded-phone-loses-a-payment-by-closing.md) | a guarded phone loses a payment by closing the channel for it |
| [sentry-10](sentry-10-a-sponsors-coin-is-not-in-the-history.md) | the sponsor's coin was missing from the history |
| [sentry-11](sentry-11-the-towers-alarm-is-late-and-stays.md) | the tower's alarm comes late, and stays on a closed channel |
| [sentry-2](sentry-2-the-tower-pays-half-in-a-calm-market.md) | the tower gives half of a payment to the miners in a calm market |
| [sentry-3](sentry-3-a-late-enrolment-is-called-guarded.md) | a channel that enrols after its close is called guarded |
| [sentry-4](sentry-4-a-light-phone-ignores-its-towers-report.md) | a light phone ignores the close that its tower reports |
| [sentry-5](sentry-5-a-phone-with-coins-draws-on-its-sponsor.md) | a phone that has coins draws on its sponsor |
| [sentry-6](sentry-6-an-invoice-is-reversed-while-its-claim-is-out.md) | an invoice is `reversed` while the phone's claim is in the mempool |
| [sentry-7](sentry-7-a-short-outage-loses-a-payment.md) | an outage of under 144 blocks loses a whole payment |
| [sentry-8](sentry-8-a-tower-that-catches-up-drops-its-channels.md) | a tower that catches up drops the channels that have just enrolled |
| [sentry-9](sentry-9-the-first-splice-guards-nothing.md) | the first splice after an upgrade can leave a channel unguarded |
| [servers-10](servers-10-a-server-changes-a-splices-id.md) | a lying server force-closed a channel that was being spliced |
| [servers-11](servers-11-a-server-one-block-behind.md) | payments hung if the independent server was a block behind at a start |
| [servers-12](servers-12-the-whole-mempool-at-each-start.md) | as btcd's limited user, a node hung payments after each start |
| [servers-13](servers-13-a-light-phone-forgets-that-it-is-behind.md) | a light phone that was told it was behind stayed blind for only 27 s |
| [servers-15](servers-15-padded-witnesses.md) | the hub's server made a light phone hold 1.2 GB |
| [servers-16](servers-16-a-fast-clock-blinds-a-light-phone.md) | a light phone with a fast clock was blind for good on mainnet |
| [servers-17](servers-17-a-new-address-is-not-watched.md) | a light phone showed no incoming deposit to its 21st unpaid address |
| [servers-18](servers-18-a-slow-server-takes-the-others-turns.md) | the hub's server slowed the honest one until a short run saw nothing |
| [servers-2](servers-2-old-electrs-proofs.md) | no Merkle proof from electrs up to 0.11.0 was accepted |
| [servers-3](servers-3-short-runs-ignore-the-fallback.md) | a phone ignored its fallback for the first 40 s of each run |
| [servers-5](servers-5-a-metering-server-bans-the-phone.md) | a restore got a light phone banned by ElectrumX |
| [servers-7](servers-7-what-a-server-cannot-give.md) | deposits vanished once a server refused an address's history |
| [shards-2 to 9, roots-2, roots-5](shards-2-a-move-changes-facts.md) | a move or a wrong clock changed facts |
| [sieve-1](sieve-1-a-container-confirms-a-wrong-clock.md) | a chain server in a container confirms its host's wrong clock |
| [sieve-1](sieve-1-a-sound-link-is-shunned.md) | after a machine has frozen a few times, its sound links are shunned |
| [sieve-2](sieve-2-a-drained-opener-keeps-a-phone-from-settling.md) | a phone with no coin cannot settle a held payment, though its hub is honest and connected |
| [sieve-2](sieve-2-an-outvoted-clock-expires-invoices.md) | a machine that knows its clock to be outvoted expires invoices by it |
| [sieve-3](sieve-3-a-fast-clock-after-a-power-cut.md) | one fast clock expires open invoices after a power cut |
| [sieve-3](sieve-3-core-lightning-without-splices.md) | bridges-1 remains with a Core Lightning that does not splice |
| [sieve-4](sieve-4-a-short-stall-is-missed.md) | pulses-3 remains for stalls of 1.1 s |
| [sieve-5](sieve-5-no-settling-while-a-close-is-unmined.md) | a phone with a coin cannot settle a held payment while its force-close is unmined |
| [sifter-1, sifter-2](sifter-1-small-coins-weigh-a-claim-down.md) | a light phone's coins kept its claim under the market |
| [signal-1](signal-1-one-servers-estimate.md) | one lying server's estimate lost a claim, beside an honest server |
| [signing-1 and signing-2](signing-1-trust-in-one-order-covers-everything.md) | trust in one order covered anything from that hub |
| [signing-3](signing-3-an-alias-that-names-a-public-channel.md) | a stranger has the hub sign an update for one of its public channels |
| [signing-4](signing-4-a-repeated-fee-had-no-ceiling.md) | a repeated fee update had no ceiling |
| [signing-5](signing-5-a-time-lock-keeps-a-coin.md) | a peer's relative time lock kept the coin of a splice-in |
| [signing-6](signing-6-a-commitment-with-no-output.md) | a commitment with no output was accepted |
| [sim-1](sim-1-an-uncollected-payment-is-booked-as-a-fee.md) | a payment that a close never brings in is booked as a fee, or as a gain |
| [sim-2](sim-2-a-first-payment-fails-for-good-when-its-channel-closes.md) | a first payment fails for good when the channel that it waits on closes |
| [sim-3](sim-3-a-payment-beside-a-signed-close-is-unknown.md) | a payment that never left is called `unknown`, after a crash in a cooperative close |
| [sim-4](sim-4-a-parked-forward-hurries-an-older-close.md) | a parked forward hurries a close that cannot have carried it |
| [sim](sim-a-copy-that-begins-again.md) | a copy that begins again at its source never ends |
| [sim](sim-a-refilled-group-under-a-pruned-server.md) | the simulator blamed a leader that could not yet know that it was blind |
| [sim-207](sim-answer-to-an-earlier-roll-call.md) | a hub takes the answer to one roll call for that to the next |
| [simulator-closes-a-store-under-a-copy](simulator-closes-a-store-under-a-copy.md) | the simulator panics in about one seed of 500 |
| [sounder-1](sounder-1-an-older-phone-is-never-superseded.md) | a phone that a later release has replaced was never superseded |
| [sounder-2](sounder-2-a-restored-tower-does-not-start.md) | a tower whose `store` was restored as its manual says did not start |
| [sounder-3](sounder-3-the-upgrade-fills-a-vault.md) | the upgrade stopped a wallet whose vault was two thirds full |
| [sounder-4](sounder-4-a-full-wallet-goes-on-growing.md) | a full wallet goes on growing until it is detached |
| [sounder-5](sounder-5-a-tower-falls-behind-the-pruning.md) | a tower that is upgraded beside a pruned node can fall behind the pruning, and never punish again |
| [sounder-6](sounder-6-accept-loss-deletes-sound-tables.md) | after the loss of one empty file, `accept-loss` deleted the tower's sound tables |
| [sounder-7](sounder-7-a-restore-on-mainnet-cannot-keep-its-tower.md) | on mainnet a restore cannot keep its tower |
| [sounder-8](sounder-8-the-alarm-outlasts-a-pruning.md) | the quota's alarm outlasted the pruning that it asked for |
| [sounder-9](sounder-9-a-restore-forgets-a-former-vault.md) | a restore forgot the vault that had yet to hear that the wallet left it |
| [spike-1](spike-1-a-member-signs-after-letting-go.md) | a member signs an old draft after letting its part go, and its hub takes its whole balance |
| [spike-2](spike-2-parked-commitment-robs-a-phone.md) | a hub parks a revoked commitment, and robs a phone that has no coin |
| [spike-3](spike-3-a-pinned-commitment.md) | a payer pins its own commitment with 24 descendants, and takes back a forward |
| [spike-5](spike-5-a-peer-names-a-replacements-fee.md) | a peer invents the fee of a replacement that the node makes unasked |
| [spike-6, guile-1](spike-6-a-cheap-splice-robs-a-phone.md) | a cheap splice lets a peer rob a phone that has no coin |
| [splices-1](splices-1-vanished-peer-holds-our-coin.md) | a phone that vanishes before it signs holds a whole coin of the hub's for good |
| [splices-10](splices-10-refund-ignores-the-budget.md) | the spend that ends an abandoned settlement ignores the budget |
| [splices-11](splices-11-purchases-and-accept-bounds.md) | purchases are judged by the wrong `accept.*` bound |
| [splices-12](splices-12-failed-bump-dooms-the-settlement.md) | after a failed bump, one double spend has the settlement abandoned |
| [splices-13](splices-13-withdrawal-takes-a-splices-coin.md) | a withdrawal takes the only coin that can fund a queued splice-in |
| [splices-2](splices-2-beaten-candidate-never-dies.md) | a beaten candidate never dies at the hub |
| [splices-3](splices-3-failover-drops-the-waiting-members.md) | a failover while one sleeper is awaited drops every member that is awake |
| [splices-4](splices-4-replacement-is-never-published.md) | a replacement is reported and never published |
| [splices-5](splices-5-refused-child-is-reported-as-made.md) | a child that the mempool refused is reported as made |
| [splices-6](splices-6-settlement-takes-the-splice-ins-coin.md) | each settlement takes the coin that the hub's own splice-in needs |
| [splices-7](splices-7-one-request-blocks-the-other.md) | one end's hindered request blocks the other's |
| [splices-8](splices-8-mined-splice-in-is-kept-twice.md) | a mined splice-in is kept back from the wallet a second time |
| [splices-9](splices-9-bump-ignores-its-fee-limit.md) | `BumpSplice` ignores `fee_limit_sat` at the end that has no request |
| [stale-1](stale-1-a-younger-channel-with-another-implementation.md) | a restored node could not spend HTLCs without a spliced peer's help |
| [stale-3, suspects-18, steward-2 to steward-5](stale-3-a-retry-after-a-restore-pays-twice.md) | a restored node forgot what its wallet had paid |
| [stale-5](stale-5-one-simulated-claim-paid-too-much.md) | one simulated claim paid too much |
| [steward-1](steward-1-a-push-had-no-receipt.md) | a restored hub paid a push, and refunded its payer |
| [storm-1](storm-1-a-pause-waits-for-its-turn-to-end.md) | a pause passes 2 s while it waits for its turn to end |
| [storm-2](storm-2-the-audit-reads-during-a-fee-update.md) | the audit finds that the two ends differ in their commitment numbers |
| [storm-3](storm-3-two-leaks-of-memory.md) | a departed peer keeps its connection, and an unsigned HTLC its closed channel |
| [strain-1 and roots-1](strain-1-a-failed-splice-is-carried-out.md) | a splice that read `failed` was carried out |
| [strain-2, strain-6](strain-2-strangers-cost-more-than-they-send.md) | strangers with no money stop a hub's payments |
| [strain-3](strain-3-long-inits-fill-the-memory.md) | an idle stranger holds nearly 1 MB with its `init` |
| [strain-4](strain-4-strangers-that-have-left-stop-gossip.md) | strangers that have left stop all gossip |
| [strain-5](strain-5-a-restored-hub-crashes-on-its-own-timeout.md) | a restored hub crashes at every start once its own timeout is mined |
| [strain-7](strain-7-drafts-cut-off-a-peer-with-many-channels.md) | a hub cut off a merchant with hundreds of channels in settlements |
| [strain-8](strain-8-unfunded-channels-fill-the-memory.md) | unfunded channels kept a hub from finishing its start |
| [street-1](street-1-offers-fail-behind-nodes-that-forward-no-onion-messages.md) | offers failed behind nodes that forward no onion messages |
| [street-2](street-2-a-short-blinded-invoice-of-lnd-is-never-paid.md) | a blinded invoice of lnd that lasted under half an hour was never paid |
| [street-3](street-3-what-a-payment-bought-is-not-in-the-history.md) | what a payment had bought was lost if the app missed the answer |
| [street-4](street-4-pay-all-behind-a-providers-fee.md) | `pay all` fails for an offer or an address behind a provider's fee |
| [street-5](street-5-a-fraction-of-a-satoshi.md) | `pay all` asks an address for a fraction of a satoshi |
| [street-6](street-6-a-slow-clock-shuts-a-wallets-address.md) | a clock that is 12 minutes slow shuts a wallet's address |
| [street-7](street-7-the-price-that-was-shown-is-refused.md) | the price that was shown is refused once the rate has ticked |
| [street-8](street-8-a-payees-reason-is-lost.md) | the payee's reason for a refusal is lost |
| [stress-1](stress-1-strangers-that-do-not-read.md) | 300 strangers that do not read hold a hub at 8 GB |
| [stress-2](stress-2-a-copy-is-too-old-on-arrival.md) | a machine that needs a large shard never catches up while the hub is busy |
| [stress-3](stress-3-a-stall-leaves-every-member-out.md) | a stall of 3 s at the hub leaves every member out of a settlement for good |
| [stress-4](stress-4-long-page-token.md) | a page token of 1 MB takes 3 GB |
| [stress-5](stress-5-unread-streams.md) | sixteen unread streams hold 1.5 GB |
| [stress-7](stress-7-long-address.md) | an address of 1 MB is refused only after 6 s |
| [stress-8](stress-8-many-outputs-stall-a-machine.md) | a block of small outputs stalls a machine for seconds |
| [superseded-1](superseded-1-waits-that-could-not-succeed.md) | a superseded phone waited out every deadline |
| [surge-1](surge-1-refusals-lower-goodput.md) | refusing requests lowers an overloaded hub's goodput |
| [surge-2](surge-2-full-links-between-machines.md) | a follower behind a full link copies its group over it |
| [survey-1](survey-1-a-clock-jump-ends-the-patience.md) | a jump of the clock ends an overridden group's wait for the others |
| [suspects-1](suspects-1-a-splice-out-takes-the-bond.md) | a splice-out took a peer's bond |
| [suspects-13](suspects-13-payments-that-wait-pass-a-limit.md) | a token passes its daily limit with payments that wait |
| [suspects-15](suspects-15-a-swap-in-joins-an-unpaid-channel.md) | a swap-in joined a channel that the hub was going to close |
| [suspects-16](suspects-16-a-replacement-frees-a-splices-money.md) | a replacement freed the money of the hub's splice-in |
| [suspects-17](suspects-17-a-void-offer-keeps-the-wallets-money.md) | a stranger tied up the hub's wallet for nothing |
| [suspects-2, claims-7](suspects-2-invented-preimages.md) | strangers' lists of invented preimages stall a hub |
| [suspects-21, access-7, suspects-31, fringe-8](suspects-21-a-strangers-text-is-read-as-a-flag.md) | the command line trusts the text that it is given |
| [suspects-22, unlisted-32](suspects-22-a-trial-copy-takes-a-machines-link.md) | a trial copy took a machine's link, and a new group could not spare a disk |
| [suspects-28](suspects-28-a-slow-clock-has-a-record-pruned.md) | a slow clock has a new audit record pruned |
| [suspects-5](suspects-5-a-fruitless-override.md) | an override on one machine alone outlasted a restart |
| [suspects-6 and suspects-26](suspects-6-a-debt-ends-too-soon.md) | a debt ended at one confirmation, and woke nobody |
| [suspects-9](suspects-9-a-split-passes-the-limit-on-strangers.md) | a split lets strangers pass their limit |
| [tailer-1](tailer-1-a-restored-hub-takes-back-what-an-old-phone-has-settled.md) | a restored hub collects a forward, and also takes it back from a phone that runs c30e0fd |
| [tally-1](tally-1-a-backup-from-before-the-upgrade.md) | a cluster restored from a backup made before the upgrade publishes a revoked commitment |
| [tally-1](tally-1-a-member-recalls-from-a-slow-settlement.md) | a member spent its coin back from a settlement that was only slow, and past its fee limit |
| [tally-2](tally-2-every-failover-doubts-after-one-override.md) | after one override, every later failover holds a payment to a sleeping phone until it expires |
| [tally-2](tally-2-pool-coins-refuse-a-sale.md) | a quoted first payment was refused for needing two of the hub's own coins |
| [tally-3](tally-3-a-cluster-never-finds-a-younger-channel.md) | after an override or a restore, a cluster never sweeps a channel that is younger than its records |
| [tally-3](tally-3-an-upgraded-phone-distrusts-its-bought-channel.md) | a phone that was upgraded while its bought channel was unconfirmed refused ordinary payments |
| [tanner-3](tanner-3-holes-in-the-guard-against-repeats.md) | a restored hub pays a retried withdrawal twice if the first is in an unread block |
| [taint-1](taint-1-a-peer-is-read-twice-and-its-good-signature-is-refused.md) | a peer is read twice, and its good signature is refused |
| [tapes-1](tapes-1-one-dead-node-in-the-network-makes-offers-unpayable.md) | one dead node in the network makes offers unpayable, while invoices go round it |
| [tapes-2](tapes-2-a-phones-first-htlc-for-any-offer-beyond-its.md) | a phone's first HTLC for any offer beyond its hub is always refused, so the payment does not go on if the app closes |
| [tapes-3](tapes-3-a-phone-with-two-hubs-gets-the-final-no.md) | a phone with two hubs gets the final `no_route` while the hub that it needs is offline |
| [tapes-4](tapes-4-a-wallet-that-starts-without-its-vault-never-answers.md) | a wallet that starts without its vault never answers the repeat of a call that has succeeded |
| [tapes-5](tapes-5-a-payment-to-an-offer-at-the-payers-own.md) | a payment to an offer at the payer's own hub falls back to that hub's trampoline, and costs nine times as much |
| [tboth](tboth-an-old-device-replaced-claims.md) | an old device replaced its successor's claims at the tower |
| [tclus-1](tclus-1-new-disks-lack-the-history.md) | replacing every disk in turn erased the history of forwards |
| [tcluster-4](tcluster-4-a-revocation-slows-with-each-splice.md) | a revocation slows with each splice that a token has made |
| [tcluster](tcluster-keys-and-repairs.md) | keys after a fault, and repairs that wait for each other |
| [thatcher-1](thatcher-1-a-key-from-before-the-proof-pays-twice.md) | a key that is retried before a restore is proved pays twice |
| [thub-1](thub-1-a-proof-that-the-hub-had-lost.md) | a payer got a proof that the hub then lost |
| [thub-2](thub-2-a-full-disk-erases-the-history.md) | a brief full disk erases the history of forwards |
| [thub-3](thub-3-an-htlc-that-comes-back-still-counts-as-delivered.md) | an HTLC that came back after its preimage still counted as delivered |
| [tiller-1](tiller-1-a-burst-across-the-upgrade.md) | payments that are signed at the upgrade stop a channel for good |
| [tiller-2](tiller-2-a-restored-hub-loses-a-cancelled-forward.md) | a hub on an old disk loses a forward that its payee cancels |
| [timeline-1](timeline-1-a-repayment-was-counted-twice.md) | the history counts a payment twice when a new channel delivers it |
| [tlast-2](tlast-2-damaged-marks-stop-a-start.md) | damage beside the marks stopped a start |
| [tlast-4](tlast-4-a-leader-with-no-history-names-no-head.md) | `cluster status --wait` timed out if one machine kept no history |
| [toffer-1, -5, -6, tclus-2](toffer-1-lesser-finds.md) | lesser finds in the first offers, and in overrides |
| [toffer-2 and toffer-4](toffer-2-what-a-restored-wallet-forgets.md) | a restored wallet left a repayment out of its history, and took a second payment for an offer's invoice |
| [toffer-3](toffer-3-a-path-key-that-is-no-point.md) | one HTLC took a routing peer's channel down until it was force-closed |
| [tolls-1](tolls-1-one-failed-estimate-at-a-wake.md) | one failed estimate at a wake, and a phone pays yesterday's rate again |
| [tolls-2](tolls-2-splices-and-closes-at-an-old-rate.md) | splices and a peer's closing offer are judged by the rate from before a sleep |
| [tolls-3](tolls-3-a-settlement-is-skipped.md) | seconds without a chain server drop a period's settlement |
| [tolls-4](tolls-4-a-resumed-muster-guesses-its-rate.md) | a resumed muster settles at the rate that a node starts with |
| [tolls-5](tolls-5-a-close-is-listed-twice.md) | `ListTransactions` lists an unmined cooperative close twice |
| [tolls-6](tolls-6-change-of-a-deposit-that-is-gone.md) | the change of a deposit that is gone counts as money |
| [tphone-2 to tphone-4](tphone-2-a-light-phone-that-starts-at-once.md) | what came with a light phone that starts at once |
| [trails-1 to 8](trails-3-more-ways-to-lose-the-mark.md) | what the fixes of backups-1, replicas-4 and replicas-6 had missed |
| [trefund-1](trefund-1-tiny-htlcs-dilute-a-shared-penalty.md) | a cheat diluted the shared penalty with tiny HTLCs |
| [ttower](ttower-what-a-tester-found.md) | what a tester of the tower found |
| [turner-1](turner-1-a-note-hides-a-second-restore.md) | a debt note hides the proof of a second restore |
| [twallet-6](twallet-6-incomplete-payments-fill-the-orders.md) | incomplete payments kept a wallet from buying room |
| [unlisted-11](unlisted-11-a-node-that-is-off-cannot-claim.md) | a node that is off neither claims nor punishes |
| [unlisted-13, unlisted-4, unlisted-5, unlisted-9, unlisted-24, unlisted-26, unlisted-35, unlisted-42, manual-5, manual-6](unlisted-13-cures-that-were-worse.md) | cures that were worse than their bugs |
| [unlisted-14 and manual-9](unlisted-14-the-reserve-does-not-grow.md) | the anchor reserve did not grow with the channels |
| [unlisted-15](unlisted-15-a-sale-costs-more-than-its-price.md) | a sale could cost the hub more than its price |
| [unlisted-16](unlisted-16-two-payers-both-succeed.md) | two payers of one invoice both succeed |
| [unlisted-18](unlisted-18-a-slow-clock-hides-a-cheat.md) | a light phone whose clock was over two days slow punished no cheat |
| [unlisted-19, known-4, known-21, probe-4, unlisted-28, unlisted-29, unlisted-31, unlisted-33, unlisted-36, unlisted-47, disks-6](unlisted-19-what-no-mark-or-rule-could-mend.md) | what is left, and why |
| [unlisted-22](unlisted-22-a-restore-begins-too-late.md) | a restore that begins too late misses older coins |
| [unlisted-23](unlisted-23-late-payments-in-the-restart-storm.md) | `restart-storm.toml` missed its p99 for payments on splicing channels |
| [unlisted-24, manual-5](unlisted-24-an-override-revives-a-token.md) | tokens outlast an override, pass their limit by a bump, or see too much |
| [unlisted-25, manual-24](unlisted-25-webhooks-outlast-a-rotation.md) | webhooks outlast a rotation of the admin token |
| [unlisted-27](unlisted-27-admitted-payments-take-30-s.md) | admitted payments take 30 s on a starved host |
| [unlisted-28](unlisted-28-a-lost-zone-leaves-no-margin.md) | with a zone lost, each further restart stopped the hub |
| [unlisted-3](unlisted-3-a-payee-burns-a-hubs-timeouts.md) | a payee made a hub pay half of its timeouts to the miners |
| [unlisted-30](unlisted-30-a-disconnection-makes-one-large-record.md) | a disconnection rewrites all its channels' HTLCs in one record |
| [unlisted-31](unlisted-31-a-shard-with-no-leader-claims-no-htlc.md) | a shard with no leader claimed no HTLC |
| [unlisted-31](unlisted-31-one-faulty-row-stops-every-machine.md) | one row that cannot be decoded stopped every machine in turn |
| [unlisted-33](unlisted-33-two-clocks-that-differ.md) | with one machine down, two clocks that differ stop invoices |
| [unlisted-24, manual-5, unlisted-34](unlisted-34-tokens-shared-keys-and-outlasted-revocation.md) | tokens shared keys, outlasted their revocation and read the forwards |
| [unlisted-36](unlisted-36-statuses-after-an-override.md) | statuses after an override |
| [unlisted-37](unlisted-37-a-lost-forward-that-was-dust.md) | a lost forward that was dust had no row |
| [unlisted-37](unlisted-37-settlement-numbers-are-used-again.md) | a restored hub used settlement numbers again |
| [unlisted-38](unlisted-38-old-forwards-are-not-copied.md) | the history of forwards lost entries after faults that lost nothing else |
| [unlisted-39](unlisted-39-an-export-shows-a-false-difference.md) | an export showed a difference that was not there |
| [unlisted-4](unlisted-4-thefts-within-a-quota-count-for-nothing.md) | thefts within a channel's quota count for nothing |
| [unlisted-40](unlisted-40-a-rejected-bump-is-mined.md) | a bump that was rejected is mined |
| [unlisted-41](unlisted-41-core-lightning-loses-payments-in-a-pause.md) | a channel with Core Lightning must carry no payments while it is spliced |
| [unlisted-46](unlisted-46-a-first-payment-loses-its-room.md) | a first payment loses its room, and a failover doubles a wait |
| [unlisted-47, disks-6](unlisted-47-shards-of-different-histories-never-merge.md) | shards with different histories never merge |
| [unlisted-48](unlisted-48-four-anomalies-under-load.md) | four anomalies under load were never traced |
| [unlisted-5](unlisted-5-losses-that-stay-open.md) | losses to fees, reorgs and servers that stay open |
| [unlisted-6, unlisted-2](unlisted-6-lost-revocations-punish-nobody.md) | a node cannot punish what was revoked in records that it has lost |
| [unlisted-8](unlisted-8-a-deep-reorg-of-a-used-splice.md) | after a deep reorg, a channel cannot close on its old funding |
| [provider-2, unlisted-22](unread-blocks.md) | a balance was complete although blocks that mattered were unread |
| [network-2, network-3, network-7](unread-scripts.md) | a script that a server had not shown passed for an empty one |
| [upkeep-1](upkeep-1-a-restore-from-before-the-upgrade.md) | a cluster that is restored from before its upgrade runs at the old format |
| [upkeep-10](upkeep-10-an-own-certificate-stops-every-command.md) | a certificate of the operator's own stops every command |
| [upkeep-11](upkeep-11-a-renewed-certificate-is-ignored-in-silence.md) | a renewed certificate is ignored in silence |
| [upkeep-12](upkeep-12-an-added-machine-cannot-go-back.md) | a machine that is added during an upgrade cannot go back |
| [upkeep-13](upkeep-13-finalize-stops-the-only-holders-of-the-forwards.md) | `finalize` stopped the only machines that had the history of forwards |
| [upkeep-2](upkeep-2-a-reload-stops-every-payment-beyond-the-hub.md) | a reload stops every payment beyond the hub |
| [upkeep-3](upkeep-3-a-queued-payout-passes-the-list.md) | a queued payout passes the list of addresses |
| [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md) | a sweep pays far more than its fee limit |
| [upkeep-5](upkeep-5-the-cold-sweep-never-happens.md) | the cold sweep never happens |
| [upkeep-6](upkeep-6-forwards-hides-the-payments-that-needed-room.md) | `forwards` hid a customer's payments that needed room |
| [upkeep-7](upkeep-7-a-new-limit-forgets-what-was-spent.md) | a new limit forgot what the token had spent |
| [upkeep-8](upkeep-8-a-second-rotation-ends-the-grace.md) | a second rotation ended the grace |
| [upkeep-9](upkeep-9-the-reserve-alert-pages-a-hub-that-has-it.md) | the alert on the reserve paged a hub that had its reserve |
| [usher-1, usher-2, usher-3](usher-1-payments-after-a-restore-from-the-seed.md) | payments after a restore from the seed, and one more rehearsal |
| [vault-1](vault-1-a-failed-first-start-forgets-the-past.md) | a first start that fails makes a restored node begin at the tip |
| [vault-2](vault-2-a-cluster-from-init-sweeps-nothing.md) | a cluster that is restored from its directories as `init` made them has every phone close, and sweeps none |
| [vault-3](vault-3-a-detour-that-trickles.md) | a detour whose second link trickles is never left |
| [vault-4](vault-4-a-start-without-memory-launders-an-old-disk.md) | a start without shared memory makes a rolled-back disk pass for intact |
| [vault-5](vault-5-a-crash-in-an-upgrade-costs-an-era.md) | a crash in an upgrade's first start costs an era |
| [wakes-1](wakes-1-a-restored-hub-pays-for-forwards-in-flight.md) | a hub on an old disk pays alone for forwards in flight |
| [wakes-2](wakes-2-a-sleep-uses-up-the-wait-for-an-estimate.md) | a sleep uses up the wait for an estimate |
| [wakes-3](wakes-3-a-nap-before-a-payment.md) | a nap before a payment keeps its unbacked invoice from being reversed |
| [wallet-1](wallet-1-each-branch-pays-for-the-parent.md) | each branch of a stuck transaction's change pays for it again |
| [wallet-10](wallet-10-blind-beside-a-fallback.md) | a node stays blind beside a sound fallback |
| [wallet-11](wallet-11-evicted-chain.md) | a chain of two that the mempool dropped never gets back in |
| [wallet-12](wallet-12-first-channel-too-small.md) | in a dear market a first channel cannot carry its own payment |
| [wallet-13](wallet-13-three-round-trips-a-block.md) | a phone that has missed 250 blocks takes 88 s to come online |
| [wallet-14](wallet-14-bump-replaces-another-withdrawal.md) | `bump` of one withdrawal replaces another, and keys then answer wrongly |
| [wallet-15](wallet-15-reorg-leaves-too-long-a-chain.md) | a reorg leaves a chain that is too long to bump |
| [wallet-16](wallet-16-smaller-ones.md) | `NewAddress` repeats, `withdraw all` keeps no reserve, and two delays of first payments |
| [wallet-2](wallet-2-server-on-another-network.md) | a chain server that returns on another network is followed |
| [wallet-3](wallet-3-peers-commitments-hold-every-coin.md) | peers' commitments that wait in the mempool hold every coin |
| [wallet-4](wallet-4-middling-change-is-never-bumped.md) | change of 125,001 to 250,000 sat counts as none |
| [wallet-5](wallet-5-bump-ignores-other-change.md) | once one piece of change is spent, no bump uses the others |
| [wallet-6](wallet-6-one-waiting-opening-stops-all.md) | one opening that must wait stops all openings |
| [wallet-7](wallet-7-each-sale-takes-a-coin.md) | each sale of capacity takes a whole coin |
| [wallet-8](wallet-8-two-payers-of-one-first-invoice.md) | two payers of one first invoice leave a paid channel "unpaid" |
| [wallet-9](wallet-9-capacity-sold-on-an-unpaid-channel.md) | the hub sells capacity on an unpaid channel, carries nothing over it and closes it |
| [warder-1](warder-1-a-restored-tower-goes-unnoticed.md) | a phone that runs while its tower is restored stops without giving it its secrets |
| [warder-2](warder-2-a-restored-directory-runs-without-its-data.md) | a restored directory that was damaged before its first start ran without its data |
| [warder-3](warder-3-the-manuals-way-to-give-an-added-machine-new.md) | the manual's way to give an added machine new addresses stops every founder |
| [warder-4](warder-4-after-the-hubs-force-close-forwards-lists-a-finished.md) | after the hub's force-close, `forwards` lists a finished payment as in flight for hundreds of blocks |
| [warder-5](warder-5-a-run-ends-beside-a-restored-vault.md) | a run ended in order, and left a restored vault with the old state |
| [warder-6](warder-6-a-restored-dump-passes-for-sealed.md) | for a second after a dump was restored, old states passed for sealed |
| [watch-1](watch-1-a-failure-ends-a-wait.md) | a passing failure let an app's last wait succeed |
| [watch-6](watch-6-a-wait-does-not-hear-the-hub.md) | WaitUnneeded did not hear the hub of an opening or of a withheld force-close |
| [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md) | two payers of an invoice that buys room both fail |
| [weaver-4](weaver-4-a-splice-in-to-an-unpaid-channel.md) | a splice-in is accepted on a channel that was never paid for |
| [wicket-1](wicket-1-no-export-after-a-late-claim.md) | after a force-close with a payment in flight, a phone with no network cannot export |
| [wicket-2](wicket-2-a-dropped-settlements-child.md) | a settlement that is signed again counts the hub's coin twice |
| [wicket-3](wicket-3-a-repeated-bump-keeps-the-channel-offline.md) | repeating a bump takes a busy Core Lightning channel offline for 30 s |
| [wicket-4](wicket-4-an-earlier-close-outlives-a-reorg.md) | a close that was signed twice and then forced is counted twice after a reorg |
| [wiles-1](wiles-1-spendable-leaves-out-a-parking-bond.md) | `spendable_msat` shows more than the peer will take, after a burst and a rise in fees |
| [wiles-2](wiles-2-a-parked-commitment-after-a-slow-rise.md) | a revoked, bloated commitment still robs the hub if fees rise after the payment |
| [wiles-3](wiles-3-an-early-close-gives-a-false-reason.md) | the early close for a rise comes unannounced, for nothing, and with a false reason |
| [wire-1](wire-1-a-crowd-pings-together.md) | a crowd that connected together pings together |
| [witness-2](witness-2-a-second-copy-drops-relayed-letters.md) | an override that lost nothing dropped letters during a move |
| [wrench-1](wrench-1-a-rolling-upgrade-waits-for-good.md) | a rolling upgrade waits for a move that nobody will make |
| [wrench-2](wrench-2-invoices-use-up-the-ballast.md) | invoices use up the ballast's room |
| [wrench-3](wrench-3-an-emptied-founder-miscounts.md) | a founder that 0.6.0 made cannot join on an empty disk once its list has grown |
| [wrench-4](wrench-4-an-old-wallet-and-a-restored-tower.md) | a running wallet of 0.6.0 says `guarded` after its tower is restored |
| [wright-1 to wright-4](wright-1-what-the-planner-still-gets-wrong.md) | what the planner of coins got wrong |
