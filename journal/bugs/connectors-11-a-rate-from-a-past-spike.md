# connectors-11: a rate from a past spike stops a channel with Core Lightning

**Found by** the model that tested the connectors.

**How it showed.** The peer had signed 150 sat/vB while the hub was down. Back at 5, the hub refused that on every connection.

**Cause.** A signed update must be repeated, and we judged it by today's market.

**Fix.** The upper limit does not hold for a fee update that comes before the first commitment of a connection. The opener must still be able to pay it. Any peer can use that, and gains nothing: the fee is its own, the bond of
payments-3 covers it once revoked, and the limit on fees leaves room for one payment at a time meanwhile.

**Test.** `TestARateThatWasSignedInASpikeIsTakenAfterIt`. **Cost.** None found.
