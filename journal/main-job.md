# What we measure

**Problem.** The brief gives a ceiling, 50 payments a second on each of 50,000 channels, and no typical load. Tuning to the
ceiling would reward a node that is good at something nobody does: by River's reports the whole public network carries
about 2 payments a second.

**Choice.** The headline is forwarding *while* settling, on `harbor.toml` (about 5,400 payments a second at full size),
because a payment that meets a splice is what a customer of the hub would notice. `saturate.toml` keeps the ceiling in view.
A run counts only if it passes its latency, pause and audit checks, and CPU always includes all three replicas.

**What is guessed.** The skew between merchants, the share of phones that sleep and the dropout rates in `harbor.toml`. No
public figures were found for any of them.

**What to beat.** Measured before any of our code existed, without replication: lnd forwarded 233 to 332 payments a second
at 7.6 to 13 ms of CPU each, with a median latency over 5 s at that peak; Core Lightning 79 to 91 at 7 to 8 ms.
