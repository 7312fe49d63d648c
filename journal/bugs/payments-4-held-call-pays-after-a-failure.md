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

**Two more, found by reading by the model that tested faults.** The counts were never deleted, unless their payment was pruned. A count leaps to the time of its refusal, so it tells its age and never repeats, and
each group forgets those of over 30 days as new ones come (`TestOldRefusalsAreForgotten`). And while freezes came less than 1 s apart, every call was dated from the first, so that machine refused every retry.
A freeze stops counting once the process has run for 1 s in all (`TestCallsAreNotDatedFromAFreezeLongPastWhileOthersFollow`). Both tests fail without their fixes.

**A freeze of under 250 ms** is not noticed by the process. But the kernel knows when a connection last brought data, and a request is at least that old, whatever TLS and HTTP/2 lie between.
The API dates each call by that too (`socket.Quiet`), less 20 ms for the kernel's coarse clock. It errs only toward "later", so no true retry is refused. `TestACallThatWaitedUnreadIsAsOldAsTheKernelSays` fails without it. On real machines, frozen for 160 ms, 6 of 6 such calls were carried out before, and none of 20 after. It costs a system call for each request.

**Cost.** One small record for each refused key. A retry at another machine takes one more round trip. A retry of a key that was refused earlier, which waits through
a failover, may be `unavailable` once. A machine of a cluster looks at its clock 20 times a second.

**Tests.** `TestAHeldCallDoesNothingOnceItsKeyHasBeenRefused` holds each keyed method before each of its requests, for 1 ms or a minute, with and without a failover.
It and its neighbours in `internal/node/keyed_test.go` take the place of the switch's three tests of attempt numbers. The simulator holds a call back for one payment
in two (`sim/keyed.go`). A wrong guess on the way: the test rig copied an answer when it was given, and not at the gate as a Host does, so every age read zero.

**A call that came under 20 ms before the refusal** hid in that allowance, and a caller that hedges sends just such calls. The API now reads with the kernel's exact stamps (`socket.ReadStamped`). They go by the wall clock, so one counts only
if the coarse measure bears it out. `TestACallThatCameJustBeforeARefusalIsDatedBeforeIt` fails without them. The kernel then stamps every packet of the host.
The first version took the age from one reading of the clock and subtracted it from a later one. That test failed once on a busy host, by 1.3 µs; there is now one reading.

## Given up

A short freeze still hides a call whose connection has brought more since: `TestOpenBugLaterInputHidesTheAgeOfACallWithNoAttemptToken`. To the caller that is a request which was still in the network, and no node can tell one of those from a retry: the bytes are the same.

| Tried | Result |
| --- | --- |
| Reading one byte at a time, for the first byte's own stamp | The kernel merges what waits. After 9 more bytes, a byte that had waited 200 ms had their stamp |
| Dating every call 250 ms back | Every prompt retry was refused: `TestAHeldCallDoesNothingOnceItsKeyHasBeenRefused` failed for each method |

By argument only: a lower limit for a freeze takes a busy machine for a frozen one, and holding a refusal back only moves the gap. A full fix needs the caller to number its attempts, which programs written for the released API do not.
A refusal at the API's door reaches no group, and speaks of that one call.

## Since then

A caller that sends an [attempt token](../attempt-tokens.md) has no such gap. The expected failure stays for a call without one.

## No fix is possible for a call with no token

Take two callers that send the same bytes under one key, through a proxy that opens a new connection for each call.

| | First call | Second call | Then |
| --- | --- | --- | --- |
| Ann | The proxy holds it | It gets `peer_offline` | She pays another way, and the proxy sends her first call on |
| Bob | The proxy drops it | It gets `peer_offline` | He retries, as the manual tells him to |

The node receives the same packets at the same times. It must do nothing for Ann, and 0.4.0 promises to pay for Bob. No dating can help, since the delay is outside the host.
That leaves changing the answer to the second call. A final code ends Bob's retries. `no_answer` is true for both, but 0.4.0 promises `paused` and `peer_offline`, and a caller could then never learn that it may pay another way.
