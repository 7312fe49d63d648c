# Was the collapse of the three zones the loop of a full network?

## The questions

One host cannot carry a million channels at their load, and it has no network between its machines. So these need separate machines:

1. `million-zones.toml --load 0.4` [collapsed](a-million-through-a-failure.md#three-zones) after its second fault, and held elections until its peers left. Does it serve again by itself, now that [the loop of a full network](a-full-network.md) is broken?
   That takes six hub machines of 8 cores, fourteen for the peers and one for the chain, as in the run that collapsed.
2. What does `million.toml` miss on five machines? That takes eighteen for the peers.

Both are asked once before the changes for speed, so that what they show can still be mended, and once after them.
