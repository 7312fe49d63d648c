# A state that may be behind gives no final answer

**The problem.** A wallet that resumed from its vault's open state was trusted until a peer disproved it. Meanwhile it expired and cancelled invoices that the lost phone had been paid, and called payments missing or failed.
Worse, the hub often cannot disprove it: a preimage moves no number in `channel_reestablish`. See [sealed-1](bugs/sealed-1-a-resumed-phone-gives-back-a-paid-invoice.md) and [pledge-7](bugs/pledge-7-a-resumed-wallet-cancels-a-paid-invoice.md).

**The rule.** The first start on such a state stores the list of its open channels (`restore/unconfirmed.go`). A channel leaves the list once its peer has agreed and the switch has had every HTLC that was arriving in that state.
While the list has any, time stands still for invoices, and lookups deny nothing. A channel that closes first, or the user's `Recover`, begins the review that a stale backup gets.

| Option | Why not |
| --- | --- |
| Have every preimage wait for the vault | It adds a round trip to each receipt. Waiting at every step doubled the median when [the vault](vault.md) was designed. Only a hold invoice's preimage now waits |
| Let invoices expire, and revive one when its HTLC comes | The app has heard `expired` by then |
| Hold `CancelInvoice` in the vault's door, as new payments are | The door opens when the channel is online, which is one round trip before the inherited HTLCs are decided. It also knows nothing of expiry |
| Derive the state from the channels' guards, and store nothing | A channel that closed unconfirmed looks the same at each later start, and would begin a new review each time |
| Apply the rule to every copied directory | A server that has been moved would expire no invoice until its last peer had returned. Only a vault bounds the loss, and has the user's word that a hub is gone |
| Have the hub pay back an HTLC that is failed after its preimage | It rests on a new hub, and leaves the wrong status. It was not built |

**The test of the kind** loses a payee or a payer at each turn of a payment, with the lost phone 2, 6 or all turns ahead of the restored record. It then lets the invoice expire, mines, restarts the phone, and compares every answer with the other end's.
Without the list it fails at the first record. With the list, but with inherited HTLCs judged by the present height, it fails once 20 blocks have passed.

**What a tester broke.** The first version was too wide, and had one hole. It stopped time for the whole wallet, so one absent hub made another [force-close](bugs/assay-2-an-absent-hub-makes-another-close.md), and it took [a moved directory](bugs/assay-4-a-moved-wallet-is-taken-for-stale.md) for an open state.
It also [bound a keysend's key](bugs/assay-3-an-early-retry-is-paid-twice.md) meanwhile.
