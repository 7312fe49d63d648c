# A test with lnd fails now and then with `no_route`

**Found by** the model that fixed the connectors, once in a whole run of `internal/lab/interop`. The fault was the harness's.

**Cause.** It derives lnd's node key by BIP 32, and lnd's wallet strays from that where a key on the path begins with a zero byte. The tap then showed the hub another node than the one that signed the invoices.

**Fix.** Such roots are drawn again (`knownWallet`). With only such roots, `TestLNDOpenPayClose` failed in the same way.

**Wrong guess.** That a hint by the channel's place in the chain had raced its naming. The route by the peer's key would have covered that.
