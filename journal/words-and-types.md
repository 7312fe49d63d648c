# Shared types, sealed events, and words

## The problem

`channel` imported the router, the settlement and the mail, for a few structs and one function on times. `shard` imported `control` for its letters. Events
and letters were `any`, and went down chains of `default:` cases, whose last one dropped what it did not know without a word.

## Where the types went

| What | To | Why there |
| --- | --- | --- |
| `Offer`, `Incoming`, `Outcome` | `htlc` | Channels and the switch both speak of them |
| Letters between control and the shards | `letters` | With their stored numbers unchanged |
| A channel's `Part`, its checks, and the timer's `Schedule` | `splice` | Both ends use them, and they are not letters |
| `Sooner` | `group` | It is about the time that a Step returns |

The switch's letters stayed private. Nobody else reads them, and one holds an onion's secret.

## Making an unhandled event fail

| Option | Verdict |
| --- | --- |
| A handler interface with a method for each event | The compiler checks it. But 26 events need 26 methods and 26 more to dispatch, and a channel would call into its shard in the middle of a curve batch, or queue closures |
| **A sealed interface, and `gochecksumtype`** | One line for each type, and one switch that reads as a table. A `default:` does not count as handling |
| `exhaustive` on every switch on a constant | Tried: over 30 findings, nearly all switches that pick out two or three values on purpose. It runs only where `//exhaustive:enforce` asks |

We feared that the linter would not see a sum type from another package, which is the whole use. It does. A type named `Novel` added to each of the four gave:

    control/control.go: exhaustiveness check failed for sum type "ToControl" ...: missing cases for Novel
    htlcswitch/letters.go: exhaustiveness check failed for sum type "Letter" ...: missing cases for novel
    shard/events.go: exhaustiveness check failed for sum type "Event" ...: missing cases for Novel
    shard/letters.go: exhaustiveness check failed for sum type "ToShard" ...: missing cases for Novel

Likewise `depguard` refused `mail` in `channel` and `control` in `shard`, and `exhaustive` refused the hub's `obey` without `Ask`. Raising a type that is not an event does not compile.

The cost is that a channel names another package's type again to raise it, as in `type Loss op.Loss`. The events of `group.App.Step` are still `any`: they come from
five packages, and some are private to the App that posts them.

## Words

Older entries in this journal use the left column.

| Was | Is | Why |
| --- | --- | --- |
| `router` | `htlcswitch` | In Lightning a router finds paths |
| `follow.Follower` | `blockcursor.Reader` | A follower is Raft's |
| `commit` | `bolt3` | It stood beside `commitments`, Raft's commit and a settlement's step |
| `headroom` | `gctuner` | |
| A channel's `book`; `Ledger` | `slowState`; `TxWatcher` | The books are the accounts |
| Four types named `round` | `cohort` of handshakes, `dialPlan`, `tour` of peers; the channel's went into `commitments` | A round is an exchange of signatures |
| `reign`; `Crew` and its `Seats`; `seat`; excuse | `leadership`; `Membership` and its `Voters`; `raftGroup`; keepalive | Raft's words |

`feed` was not renamed to `history`, which already means what a channel keeps to punish old commitments. *Part*, *attempt* and *step* each still have two meanings, one for payments
or groups and one for settlements. The glossary gives both.

About 210 statements stood in the header of an `if` or `switch` and changed something. A small `go/ast` program lifted them out, which cannot change meaning for anything but a
declaration. It left `if err = f(); err != nil`. The few after an `else` were rewritten singly. `check/` was left as it is.
