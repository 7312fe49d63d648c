# census-3: `WaitUnneeded` returns while a standard splice waits for the app

Rank 4. **Found by** the model that tested the clients' record.

**How it showed.** An app asked for a standard splice-in of a coin that was 1 block deep, and stopped when `WaitUnneeded` returned. The hub held no request and raised no wake, so the splice waited until the user next opened the app.

**Cause.** `needed` looked only at requests for a settlement. A hub knows nothing of a standard splice until it begins.

**Fix** (`channel/membersession.go`). The channel is `needed` while it has such a request and no candidate. With another's candidate open, the hub wakes the phone for the lock, and it is needed from then.

**Not taken.** A message that asks the hub for a wake at a height. It would be a new feature of the protocol, and would help with no other kind of peer.

**Cost.** `WaitUnneeded` can take blocks. An app that cannot stay that long ends its context, and so knows that the splice is not done.

**Test.** `TestAPhoneIsNeededWhileItsStandardSpliceWaitsForACoin` fails without the fix. The finder's script mines nothing until `WaitUnneeded` has returned, so it now waits in vain; its control passes.
A copy that mines 2 blocks after 8 s of waiting shows, on the real programs, that the call returns only once the splice is `pending`.
