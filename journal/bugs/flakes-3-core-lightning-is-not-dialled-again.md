# flakes-3: tests with Core Lightning wait for a link that nobody dials again

**Found by** the model that fixed splices, in one run at a load of 440 on 32 cores. Seven cases failed, and in `TestCLNLeaderDies` the hub seemed to be silent for 60 s.

**Cause,** from that run's log. The hub did not stall. The tests start Core Lightning with `--dev-no-reconnect`, and dial only where they have cut the link themselves. In six cases the hub rightly ended the link, and nothing dialled again.

| Cases | What the hub did |
| --- | --- |
| `TestCLNLeaderDies` | It handed a shard's lead back to the machine that the test had restarted. The link ended 0.2 s later, in the middle of a payment. A quick host has ended the test by then |
| Five splices | It logged `the pause ran out of time`, since a starved Core Lightning had not signed in time |
| One splice | It aborted, since too little of the pause was left to sign in, and the test tries only once |

## Given up

The tests are unchanged. Dialling again after any loss of the link would also hide one that the hub should not have ended, which is looser. The limit on a pause is a promise of the product.
They run only where Core Lightning is installed, and passed at a load of 100.
