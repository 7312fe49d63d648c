# wicket-3: repeating a bump takes a busy Core Lightning channel offline for 30 s

Rank 4. **Found by** the model that tested the last fixes of the wallet.

**How it showed.** With payments flowing, our `stfu` crossed the peer's `commitment_signed` in 4 bumps of 5, and it warned and hung up. The second time within 10 s, the channel sat out 30 s with an alarm.

**Cause.** Each warning counted as a dispute, which is for faults that come back at every connection. This one comes only when we ask for a pause.

**Fix** (`Channel.Warned`). A warning that comes between our `stfu` and the peer's is no dispute. A request has three tries and then one in each block, and a bump has one for each call, so nothing loops.

**Cost.** None.

**Test.** `TestWarningsThatOurStfuDrawsDoNotKeepTheChannelOffline` fails without the fix.

**What the finder's script still meets.** In one run of four, Core Lightning twice in 10 s signed a commitment whose HTLCs were not ours, each time just after a pause. That looks like its known fault of not sending
a payment that it is given while quiet. We must refuse such a signature, and the second refusal brings the same 30 s, so that run failed. The other three, which waited longer before their last look, had one such refusal at most, and passed.

**A second fix.** If a pause began between two refusals, the wait starts at 4 s, and doubles as before. `TestWrongSignaturesAfterPausesKeepAChannelOfflineOnlyBriefly` fails without it. The finder's script was not run again.

**Wrong first.** Every wait started at 4 s. A fault that lasts then cost the peer's other channels more connections, which three tests of disputes forbid.
