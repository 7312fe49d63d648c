# daily-2: a settled payment asked for no early run

**Found by** the model that tested phones which run once a day. It is also in 0.4.0.

**How it showed.** A phone settled 400,000 sat, and its hub did not sign. The channel was not `needed`, so the app came back a day later. The hub had closed at once, that day had 150 blocks, and the hub took the payment back.

**Cause.** `needed` began only when the phone's own claim was due, in the last 18 blocks. But the payer chooses when the window starts.

**Fix.** An open channel is `needed` while it has a settled incoming HTLC that is worth claiming (`Watch.AwaitsSettling`), with or without a window.

**Test.** `TestAPhoneIsNeededFromTheMomentThatItSettles`.

**Cost.** `WaitUnneeded` waits for the hub's signature and revocation, which is two round trips. If the hub withholds them, it ends at its deadline, and the app runs every few hours until the claim is mined.
