# suspects-22, unlisted-32: a trial copy took a machine's link, and a new group could not spare a disk

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| suspects-22, found by the model that tested suspected losses | Calls to a hub's added machine failed while a copy of the hub was tried out. The copy still had that machine's address, and each of its connections replaced its original's | A machine's hello has a hash of the address that it has for itself. One that differs from the listed address does not replace a live link that matches it | `TestACopyAtAnotherAddressIsHeardOnlyWhileItsOriginalIsNot` |
| unlisted-32, met by the project's own tests | A new group waited for its operator if one member lost its disk before the third had stored anything. The control group had stopped letting empty disks found it, at the word of a majority | The group gives that word only once every replica has flushed a record | `TestAGroupIsFoundingUntilEveryMemberHasStoredSomething` |

**Cost.** A split begins up to 0.2 s later. The hash is in the hello's padding, which 0.4.0 ignores.

**What was rejected.** Refusing every address that differs, which would cut off a machine that has moved or is behind a proxy. Letting the first process keep the link, which locks the real machine out after its restart.

**What remains has no fix.** A copy is still heard while its original is down (`TestOpenBugATrialCopyIsHeardWhileItsOriginalIsDown`). A machine that was stopped, copied and started elsewhere is either a trial or a move,
and only its operator knows which. We built the refusal, and it locked out the machine that had moved. So the manual still says to keep it from the hub's machines.

## The fix, in 0.6.0

The wrong guess above was that only the operator can tell a trial from a move or a proxy. The listed address can. Each machine puts a random ticket in the hello that it sends to that address, and a machine that gives another address for itself must show the ticket.
One behind a proxy gets it, and a copy never does. A machine that has moved is refused until the operator lists its new address, which costs nothing, since the others could not dial it before that either.
Releases up to 0.5.0 have no tickets, and keep the old rule. See `TestATrialCopyIsRefusedUntilItsAddressIsListed` and `TestMachinesBehindProxiesAreHeard`.
