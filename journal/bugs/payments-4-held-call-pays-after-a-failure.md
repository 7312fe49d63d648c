# payments-4: a call that was held up between machines pays after its key has reported a failure

**Found** by the models that tested payments and clients. A machine was cut off with a keysend in hand. The repeat, at another machine, got
`peer_offline`. The cut healed, and the first call paid with nobody waiting.

**Cause.** The shard refused a stale attempt number, and the caller then simply tried the next. It could not tell a failure from before its
call from one that came after.

**Fix.** Package `refusal`. The owning group counts each key's refusals, and a call may begin only if it names the present count. The call
learns the count in one of two ways. Its machine passed that refusal on before the call arrived. Or the leader says how long ago the refusal
left the gate, and the call is younger by its own clock. Otherwise it is refused, and that refusal is counted too, since it is reported. A key that
is at work or done is answered from its record, whatever the count. A payment's refusals are counted by hash, which covers `PayInvoice` with no key,
and a failure that only an event or `GetPayment` reports. A call that a machine of a cluster reads within 1 s of a freeze is dated from the freeze.

**Not taken.** The review's design let a call under 1 s old through, so that prompt retries work. Reading the clock at the gate, and not in the step,
makes that needless: the doubt is then one trip between machines, and it is resolved toward doing nothing. Holding a refusal back until
every machine is sure to be past it would only move the gap. Answering `no_answer` in doubt is true, but turns a plain repeat into an alarm.

**Left.** A request that is still in the network when the refusal leaves the group cannot be told from a retry. Nor is a freeze of under 250 ms noticed.
A refusal at the API's door reaches no group, so it binds nothing. The manual says so.

**Cost.** One small record for each refused key. A retry at another machine takes one more round trip. A retry of a key that was refused earlier, which waits through
a failover, may be `unavailable` once. A machine of a cluster looks at its clock 20 times a second.

**Tests.** `TestAHeldCallDoesNothingOnceItsKeyHasBeenRefused` holds each keyed method before each of its requests, for 1 ms or a minute, with and without a failover.
It and its neighbours in `internal/node/keyed_test.go` take the place of the switch's three tests of attempt numbers. The simulator holds a call back for one payment
in two (`sim/keyed.go`). A wrong guess on the way: the test rig copied an answer when it was given, and not at the gate as a Host does, so every age read zero.
