# One idea of waiting

Forwards, a hub's own payments, keysends, offers and addresses each had their own rules for a pause, a failover and a sleeping payee. Testers had found five bugs there, one kind at a time.
So we wrote one table of scenes, and played it for eight kinds of payment (`shard/scenes_test.go`). Before the fixes 26 of its cases failed. Those that no tester had reported:

- An offer waited twice for a sleeping payee: once for its path, and once for the trampoline that followed.
- A payment in parts just after a start failed, since one channel that was online ended the wait for the other.
- A hub's payment to an offer was stranded by a pause, and did not wait when its link dropped.

## Who waits

`parking` decides, once for each attempt and peer. The channel only reports that it has taken an offer back.

The hub must tell an attempt's next route from its payer's retry, which should wait again.

| Option | Result |
| --- | --- |
| Note every lapse, and take the same channel for a retry | It mends hops-3. But the second part of a retried payment met the first part's lapse, and a hub's keysend names no channel |
| Compare the channel and the kind of origin | Four cases of the table failed. An offer that is taken back has forgotten which channel it named, and all parts to one peer name none |
| Have the payer skip the peer's other routes | Not built. It does nothing for payers of 0.6.0 or of other implementations |
| **Ask the origin** | Taken. Our own attempt has the number of its route, and the parts of one attempt have neighbouring numbers. Only another node's forward is judged by its channel |

## Which failures pass

A part that is refused for a pause must be sent again, or the others lie at the payee for a minute. A whole payment should fail at once, as promised.
So a passing failure sets its way aside, and only a backoff that ends with other parts open brings it back.

We first went by the failure's code and by whether the node was a hub. A blinded path hides the code, and its failures come with a random delay.
So the first part of a payment to a sleeping payee was sent again while the second was still open, and waited another 20 s. What tells the two apart is time: a pause is refused at once, and a sleeping payee after the hold. A failure passes only if it came within 4 s, and no part of the payment has waited longer in vain.

## Which refusals are final

`no_route` and `insufficient_funds` end a key for good. Both are now replaced in `payments/owncause.go` when the node knows that it may be wrong: a hub with enough of our money is offline, or the money may be on its way back.
