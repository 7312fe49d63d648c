# seed-hub-1: a hub from its seed does not book a forward that it has lost

**Found by** a sweep of the simulator's corner `seed-hub`, whose test runs only 8 seeds. 0.5.0 fails the same check, in 3 of its first 92 seeds.

**How it shows.** The hub has paid a forward, and the payer takes its HTLC back on chain. `checkStaleLosses` wanted a `loss`, and in 12 of 340 seeds there was none.
The small "loss" in the simulator's message is only the forwarding fee that the rule allows for. There are two causes, and both need a peer that offers no peer storage.

## The payer keeps no backup: nothing is booked

Seeds 64 and 315. The payer force-closes, and its commitment has HTLCs but no balance of the hub's. A hub from its seed knows a commitment by an output to one of its payment keys, or by a backup that the peer gives back (`lostChannels.claim`).
Here it has neither, so it makes no stand-in. Both kinds of row belong to a close, so the export has neither. The payee does give the preimage, but the hub finds no HTLC to spend it on.
This breaks the rule that each amount is recovered, booked as a loss, or reported as a possible loss.

Nothing on chain ties that commitment to the hub until the payer's timeout shows the hash, and a stranger's HTLC can have the same hash.

**Fix** (`onchain/unmatched.go`). The row goes to the close that the hub does have, the payee's. What that payee has claimed on chain is a `possible_loss`, with an alarm, if 144 blocks later no payer has been collected or seen to time out. Either clears it up. Nothing is inferred, and no money moves.

The lead was a row for every payout whose payer is never found. Most payouts are only a payee's word on a payment that the lost state had collected, and a payee could then write any sum into the books.

**Tests.** `TestAHubFromItsSeedBooksAForwardWhosePayerKeepsNoBackup` was the expected failure. `TestAHubFromItsSeedBooksAForwardWhosePayerKeepsItsBackup` plays the same scene with peer storage, and requires that only one close has the amount.

**Cost.** Such a close stays on record for up to 2,016 blocks, and the row needs format 10. It is also written if the lost state had collected, or had made the payment itself.

**What is left.** A forward that its payee had signed for has only that word, and no row (`TestOpenBugAHubFromItsSeedBooksAForwardThatOnlyAReceiptShows`).

## The payee keeps no backup: a possible loss stays one

Seeds 25, 143, 161, 196, 220, 289, 290, 293, 307 and 337. The hub itself had force-closed the payee's channel, and the payee claims the HTLC from that commitment.
A seed alone cannot find its own commitment ([seeds-138280883](seeds-138280883-our-close-of-a-younger-channel-with-no-peer-storage.md)), so the hub never reads the preimage, and the payer's output stays a `possible_loss` for its whole amount.

That is the right row for what the hub knows, and the rule holds. The check asks for more: it takes any claim that is mined as shown to the hub, and tests `unfindable` only on the payer's channel.
"Shown" now means a claim on a commitment that the hub can find (`end.hidden`). The first cause is excused under its name, and only for a commitment that pays the hub no balance, of a peer with no peer storage.
Seeds 1 to 170 then all passed.

## Seed 136 is the simulator's mistake

At 80fd8b5d, a keysend of the hub's read `failed` and its invoice `reversed`, while the simulator counted the HTLC as delivered. Both nodes were right, and the hub was never restored in that run.
The payee had been restored earlier. Its `update_fulfill_htlc` was lost with the link, it published a commitment that still had the HTLC, and the hub's timeout was mined.

The simulator does not read a restored node's disk, so `ownerOf` did not know that commitment. `legOf` then fell back on the messages that had been sent, where the HTLC was fulfilled.
It now follows the outputs of a mined commitment whose owner it does not know. The seed has since taken another course, so we put the change on 80fd8b5d, where it fails without it and passes with it.
