# upkeep-2: a reload stops every payment beyond the hub

Found by the model that tested the operator's tools. A hub that charged 1,500 ppm for a forward ran `spliced reload`, and every trampoline payment then failed as `no_route`.

**Cause.** A start raises the trampoline's price to the forwarding fee, and a reload took the raw setting. The hub demanded the greater of the two fees, but its refusal named only the trampoline's, so the phone's next try was refused too.

**Fix.** `Dir.Prices` uses the functions that a start uses. `Payer.Underpaid` names a price that covers all that it demands.

**Tests.** `TestAReloadChargesWhatAStartDoes` and `TestARelayNamesAPriceThatItWouldTake`.

**Cost.** None. Reloaded prices are not stored, so the restart of an upgrade mends a hub that is in this state.
