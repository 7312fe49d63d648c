# A default for a policy's `fee_limit_ppm`

A wallet cannot check that a payment needed room. With only `fee_limit_msat`, a dishonest hub could keep nearly all of each payment below that limit, and the share limit was off unless the user set it.

| Default | The smallest payment that buys room, at the least fee of 2,000 sat | What happened |
| --- | --- | --- |
| None | 2,001 sat | The hub can keep 5,000 of 5,001 sat |
| 10% | 20,000 sat | Built first. Of 27 scripted scenes that we played, the two of arrival-3 could no longer be set: their payments of 10,000 sat to a full wallet were refused |
| 25% | 8,000 sat | Chosen |

A payment of 10,000 sat is plain use, and its payee had agreed to the fee, so refusing it by default was too dear. A stored policy is left as its user set it.

**Cost.** An app that sets no share limit has payments refused whose fee would be over a quarter. It can set 1,000,000 to have the old rule.
