# brink-4: a stalled machine took the healthy one's leads

**Found by** the model that tested the hub at its limits, as a lead.

**How it showed.** With one machine lost, a survivor that froze for 3 s kept its own leads and won most of the other's, for which it had no room.

**Cause.** The healthy machine stepped down, and either could then win. Since [brink-1](brink-1-redials-keep-a-hub-down.md) it waits for 11 s, but a stall of 15 s still showed it on the simulated clock.

**Fix.** A replica that stepped down for want of a majority ignores a rival's pre-votes for 0.9 s, if its own log is as good and it is fit to lead.

**Test.** `TestASurvivorThatStallsTakesNoLeadFromTheOther`. `workloads/slow-blocks.toml` has both stalls.

**Cost.** An election that needs the former leader's vote can take 0.9 s longer, if that one cannot win itself.
