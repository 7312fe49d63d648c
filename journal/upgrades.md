# Upgrading from a release

## The problem

c30e0fd holds channels, and the stored forms, the wire and the messages between machines all change after it. Its one stored test had one
phone, one held payment and one candidate. It also had a flag that wrote the directories again, so the easiest way past a failure was to
destroy the evidence. And c30e0fd could open a directory that newer code had run, and would trim its log without telling the state.

## The version

| Option | Why not, or why |
| --- | --- |
| Rewrite every record at the first start | A second copy of the state, a pause that grows with the channels, and a recovery of its own after a crash halfway |
| Raise the label at the first new record | Leaves a way back for a few milliseconds, at the price of a check in every writer |
| **Raise the label before the first write, and read old forms for good** | One rename. Chosen |

Only the last was built. The label is raised after the directory is verified, so one that is refused stays as it was. The price is that
the label says nothing about any one record: each reader tells old from new by the bytes.

## The machines

Records go from a leader to its followers as bytes. An old follower would store what it cannot read, and find out when it leads. To
upgrade one machine at a time, new leaders would have to write the old forms until all had agreed to change: two writers for every
form, to save one stop of a few seconds. We refuse the link instead. c30e0fd already named its protocol in TLS, so a new name makes
both ends refuse before any message, with no change to the old program. TLS lets through an end that names no protocol, so that is
now checked too.

An operator who goes one machine at a time anyway loses only time. `TestARunningHubIsUpgraded` does both, while phones pay.

## The evidence

`testdata/format4` (1.3 MB, 0.34 MB compressed) was written by c30e0fd's program. Processes were frozen to catch a commitment that was
signed and not heard, in each direction, and an update that was not signed. The two revoked commitments came from starting earlier
copies of the same nodes and closing by force. As a control, c30e0fd itself finished the scene with the same balances.

What we got wrong:

- **That an HTLC which the old hub had signed would always be paid.** It is with either end still old. With both new, the phone hears
  of it on a connection that offers prepaid claims, finds that it has none, and fails it as `busy`. That is right, since it
  [could not enforce it](no-coin.md), and the payer can retry. HTLCs that it already held are not judged again. The test gives that
  phone a reserve, so that it still requires the stored commitment to be repeated and paid.
- **That mining the open splices would prove their records.** With a channel's stored request made unreadable the test failed, but with
  its coins or its part in the settlement made unreadable it passed: only a replacement reads those. It now bumps both once more, and
  fails for all three.
- **That a parked payment could be pinned.** Its hold is at most 10 minutes of real time, so a stored one has nearly always run out.
  The test requires only that both ends agree and that the balances follow.

Not pinned: an update that a phone had not signed, since a phone must be told to stop dialling before it is stored, and that takes the
update back; and a splice in the middle of its negotiation.
