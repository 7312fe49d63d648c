# Seeing trouble coming

## Figures for the whole node

Metrics had to answer when no group does, so they held nothing that needs one: no balance, channel or settlement.

| Option | |
| --- | --- |
| Each shard keeps its sums up to date | Work on every payment, for a figure that is read four times a minute |
| Each machine reports the shards that it leads | A sum over machines jumps whenever a lead moves between two scrapes, and alerts would flap |
| **The control group's leader takes a census when it is scraped** | Chosen. One shard at a time, so that no turn is long, and at most every 15 s |

A scrape waits half a second for it, and otherwise has the last with its age. An alert on that age covers the silence of the others.
Only the last option was built. `promtool` runs all 18 rules over an hour of a sound hub, in which none may fire, and then over a fault for each.

## A disk that fills

A full disk stopped the machine, and a stopped hub watches no deadlines. So payments are refused while there is room to finish those in flight.

The question was whose disk counts. To refuse when any replica's is low makes one runaway log file an outage of the whole hub, which could have gone on with two machines.
To go only by the leader's lets both followers fill and stop. So a low machine gives up its leads, and all refuse once a second machine is low or away.
The rule counts machines and not each group's members, so on a large hub it can refuse sooner than it has to.

A refused HTLC still costs a commitment and, if it is not dust, a row of penalty history. So peers that keep trying fill a low disk too.
