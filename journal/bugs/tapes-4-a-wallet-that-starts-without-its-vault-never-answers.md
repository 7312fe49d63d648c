# tapes-4: a wallet that starts without its vault never answers the repeat of a call that has succeeded

Found by the model that tested the clients and recorded their calls, on the real programs. Its script is [tapes-4.py](scripts/tapes-4.py).

**Rank 4,** though the call hangs for as long as the outage lasts. It takes one ordinary fault, and simply starting the app with no network is enough. No money is lost.

**Steps.** A wallet with a vault makes a payment, a keysend, an invoice and a withdrawal, each with a key. It stops in order, so the vault has them all, sealed. It starts again while the vault is down, or while the phone has no network, and repeats each call with its key.

**Promise.** P4 and payments.md: under the same key a repeat "returns a success". bindings.md tells an app that was stopped to "start the node again, and repeat the call with the same key to learn its outcome". VA8: without its vault a phone refuses changes as `unavailable` after 5 s, and "still reads".

**Got.** All four repeats wait until their deadline and end as `no_answer` ("the request may still take effect"), in 2 runs of 2 at 30 s. A light app on libspliced did the same with `PayInvoice` at 45 s, whether the vault refused or was silent (3 of 3), and with `PayOffer`.
A new payment is refused as `unavailable` in 10 to 15 s, and `GetPayment` says `succeeded`. A wallet with no vault and no network answers the repeat. With the vault up, each is answered at once (the control).

**Cause.** `gate.admitCall` (`internal/keeper/shipping/door.go`) passes a keyed call on with a `Refusal`, and lets the answer out only if it is that refusal. A stored outcome goes to `classifyAnswer` (`class.go`) as `ahead` or `binding`. `gate.hold` gives it the journal's newest record, which the start itself has written and the vault cannot acknowledge, so `mayLeave` keeps it.

**Fix.** A detached wallet answers a repeat at once. To class it as a read would have shown a withdrawal or an invoice that the vault lacks, which a restore then loses.
So the journal stores the last record behind a binding answer, peer message or first broadcast (format 10). If the vault has that, the repeat gets its outcome, and otherwise a prompt `no_answer`. A payment's success is always shown.

**Test.** `TestWithoutItsVaultAPhoneAnswersARepeatOnlyWithWhatTheVaultHas`.

**Cost.** One such effect that the vault lacks gives `no_answer` to the repeats of other calls too, until the vault is back.
