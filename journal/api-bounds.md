# Bounding what the API's callers hold

## The problem

The API bounded each request, and the number of calls, but not their product. Its places were shared by all tokens. So a caller
with no token could fill the memory, and one with a read-only token could lock the operator out.

## Measurements

`TestNoCrowdAtTheAPIFillsTheMemoryOrLocksOutTheOperator` sends each crowd to a phone's process and reads its peak resident memory,
in MiB. Each figure is one run on a shared host of 32 cores. An HTTP/2 connection carries 250 requests. The two middle columns were
never committed.

| Crowd | c30e0fd | Quotas and overflow pool | Closing outside the lock | Paced input |
| --- | --- | --- | --- | --- |
| 999 frames of 1 MB, no token | 1,026 | 65 | | 70 |
| 200 connections of pings, pongs unread | 112 | 147 | 148 | 79 |
| 200 of `/healthz`, unread | 1,024 | 590 | 341 | 95 |
| 999 with a wrong token, unread | 3,965 | 2,073 | 1,898 | 128 |
| 999 of 12-byte requests, unread | 1,144 | | | 266 |
| 600 stalled bodies of 1 MB, read-only | 904 | 83 | | 86 |
| 200 of stalled streams, read-only | 1,249 | 871 | 416 | 151 |
| 20 of gzip that inflates to 1 MB, read-only | 1,903 | 122 | | 95 |
| 200 of unread answers, admin | 1,177 | 986 | 660 | 177 |
| 100 bodies of 330,000 empty items, admin | 744 | 114 | | 107 |

## What it took

**A quota for each token** covers calls, streams and bytes. The body is read before Connect sees it, since Connect reads into pooled
buffers, and a stalled body of one byte could hold a large one. Values are counted before decoding, since `{},` becomes a struct.

**Refusals need a bound too.** An HTTP/2 caller that grants no window keeps each refusal's goroutine alive. Turning newcomers down
would let a crowd fail `/healthz`, so the oldest gives way with its connection (the *overflow pool*).

**Wrong guess: that counting in the handler is enough.** Go's server starts a goroutine for each request as it parses. A thousand
readers were ahead of the first handler in the run queue, so most requests existed before any was counted. Hence 16 connections
parse at a time, and each yields before it gives up its turn. A turn lapses after 20 ms, since a connection that has sent garbage is
not read again, and would hold it for a second.

**Wrong guess: that yielding is enough** (a3e7c26). With 3,000 connections of 12-byte requests on 8 cores, the peak was 700 MiB. Turns
that did not lapse gave 403. Pausing input for evicted requests gave 484. A profile showed 8,573 goroutines parked on the overflow pool's
lock, where no yield waits for them. Now input pauses while over 256 requests are charged to nobody:

| Cores | 2 | 8 | 32 |
| --- | --- | --- | --- |
| 3,000 connections, MiB | 252 | 280 | 341 |
| 990 over TLS, MiB | 260 | 268 | 309 |
| `spliced balance` meanwhile, the slower of the two | 6.7 s | 3.9 s | 5.0 s |

The operator gets through such a crowd, but waits its turn: before its first request, its connection looks like any other.

**Wrong guess: that feedback is enough.** On a loaded host the 12-byte requests reached 525 MiB, since one read can start 250 handlers.
`net/http` has no hook before a handler, and fewer bytes a turn would not do: one TLS record holds all 250. So a *door* above TLS
counts HEADERS frames. Until a connection has shown a token, two may be on their way to the overflow pool, and a newcomer there counts as on its
way until those it evicted have gone. The open connections of strangers thus hold the overflow pool and 2,000 requests, whatever the scheduler
does. The door also bounds malformed requests, which `net/http` answers by itself, so that the overflow pool never saw them.

| GOMAXPROCS, all three at once on a shared host | 2 | 8 | 32 |
| --- | --- | --- | --- |
| 999 connections of 12-byte or of malformed requests: worst of 4 runs of each, MiB | 126 | 157 | 178 |

A token opens the door for good, so a crowd with a valid token is still held by its quota and by feedback alone. The server no longer
sees TLS: it knows HTTP/2 by its preface, and its debug log has no failed handshakes.

Not built: refusing a lesser token's connections past its share. That would break a shop with 900 connections on an idle machine, so
they stay, and give way under pressure as strangers do.

## Descriptors

The peers left 1,024, but the API could take 1,000 and the store 512, and our own dials were not counted. With a limit of 1,024, a
crowd brought c30e0fd to all 1,024. Fixed shares in one package replace the three guesses. A common pool would admit about 1,000 more
peers while the API is idle, but a crowd of peers could then leave the operator none. At 20,000 files a machine holds 17,848 peers,
down from 18,976.
