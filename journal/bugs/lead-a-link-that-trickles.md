# lead: a link between machines that only trickles holds their messages for minutes

**Found** by reading, as a lead that [raft-2](raft-2-one-cut-link.md) left.

**How it showed.** In the mesh's own test, a message waited behind three minutes of others, beside a sound way through a third machine. Letters and calls between two leaders take that link alone, so their payments would stall as with a cut.

**Cause.** Any byte earned an echo, so the link stayed up.

**Fix** (`mesh/lag.go`). A sender puts a marker in its queue twice a second, and echoes count them. A link whose marker takes over 3 s is avoided, until 30 s after it has caught up, if a prompt one leads to the same machine.

**Not chosen.** Closing it. A large record on narrow links would be cut off again and again.

**Test.** `TestAMessageGoesRoundALinkThatOnlyTrickles`, which fails without it.

**Cost.** Two small frames a second on each link, and a number in each echo. Each time that such a link is tried again, about 4 s of messages are late or have to be repeated.
