# clients-4: `WaitUnneeded` returns though the hub never got the request

**Found by** the model that tested the clients.

**How it showed.** After 7 s on a silent link the phone was told that it could stop.

**Cause.** The wait for the hub's notice ended after 5 s, since c30e0fd sends none.

**Fix.** It ends that way only with such a hub, and `WaitUnneeded` must then still hear from it.

**Tests.** `TestAPhoneIsNeededUntilTheHubHasStoredItsRequest`, whose silent hub now has c30e0fd's features.

**Not chosen.** A ping alone. It is answered by the link, while the shard may have stored nothing.
