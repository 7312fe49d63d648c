# One rule for a kept connection to a keeper

A phone's connection to its vault or tower can die unnoticed ([sealed-6](bugs/sealed-6-a-woken-phone-waits-on-a-dead-connection.md)). The options were weighed by arithmetic, and only the last was built.

| Option | On a dead connection | On a slow link |
| --- | --- | --- |
| Wait for the call's own deadline, as the vault's client did | 10 s | No harm |
| Hang up after 1.5 s and dial, as the tower's did | 1.5 s and three round trips | With a round trip of 1.6 s, each call takes 6.3 s, and the wallet is detached at 5. An entry of 64 kB never crosses 128 kbit/s at its first try |
| Dial after 1.5 s, and take the first answer | The same | The kept connection answers first, at 1.6 s |

A repeat doubles the work of a service that is slow already. So the wait grows by the last call's time, and by the frame's at 128 kbit/s. Steady slowness then costs one repeat, which `TestASlowLinkKeepsItsConnection` counts.

The protocols allowed repeats already. The vault acknowledges a repeated write only after writing again, and a late copy no longer follows the head.
A restore's reads are pipelined and have long answers, so silence says nothing about them, and they are not repeated.
