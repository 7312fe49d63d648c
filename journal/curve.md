# Curve operations: one library, batched through coroutines

## The problem

A forwarded payment takes several commitment rounds on each of two channels, and every open splice
candidate repeats their signatures. Costing that out before any code, from the timings below, gave
2,900 µs of cryptography per lone payment with btcec, the usual Go library, and 5,800 µs with three
candidates. The target for the whole payment was a few hundred.

## Options measured before the code

Microseconds on a quiet core of a shared AMD EPYC (Zen 5).

| | Sign | Verify | Key from secret | Tweak-add | ECDH | Constant time |
| --- | --- | --- | --- | --- | --- | --- |
| btcec 2.5.0 | 35 | 122 | 27 | 28 | 104 | no |
| libsecp256k1 through cgo | 20 | 32 | 14 | 22 | 32 | for secrets |
| Prototype in AVX-512 IFMA, batch of 8 | 2.7 | 5.6 | 1.7 | 1.8 | 4.9 | not shown |
| The same, batch of 32 | 1.6 | 3.9 | 0.9 | 1.0 | 3.0 | not shown |

A batched version in pure Go gained only 1.3 to 1.6 times over libsecp256k1, and vector lanes about
9 times. The vector prototype lacked constant-time scalar arithmetic and the exceptional cases of
addition, so it could not hold keys yet. btcec leaks timing, so it holds none either; it is the
oracle in the tests, on throwaway keys.

**Decision:** libsecp256k1 now, behind an interface shaped for vector lanes. Lanes pay only when 8
to 32 independent operations are ready together, and one channel rarely has that many. So the
batching has to cross channels, and that decides how all protocol code is written. It could not be
added later without rewriting that code.

## Getting the library

A system library would add an install step. go-ethereum bundles the source in a package that
compiles it with only gcc, but its Go functions offer no tweaks and sign only in recoverable form. We
import that package for its object code and call the C functions from our own C. Their prototypes
are declared again in `libsecp.h`, since no `#include` can name a path in the module cache. The
bundle leaves out the ECDH module, and the library's public `tweak_mul` is not constant time, so
ECDH uses the bundle's wrapper around the constant-time multiplication.

We assumed that this package, under a BSD licence, stood alone. `go list -deps` showed otherwise: in
1.17.10 it imports `common/math`, which is under the LGPL, and that package's initialiser ends up in
the binary. Version 1.16.0 has the same libsecp256k1 source and no such import, and passes our tests.
It lacks a later range check in the wrapper, which our parsed points do not need. We kept the current
version and recorded the licence; 1.16.0 is the way out for anyone who cannot accept it.

## How protocol code batches

| Option | Why not, or why |
| --- | --- |
| Split each handler into "queue" and "finish" halves | A round waits twice (keys, then signatures), so each handler becomes a small state machine. Not built |
| A goroutine per channel and a collector | The order depends on the scheduler, which breaks replay from a seed. Not built |
| Coroutines from `iter.Pull` | Straight-line code, one thread of control, a fixed order. Chosen |

Cost per task, 64 tasks, no arithmetic (`BenchmarkEach`):

| Waits in the task | 0 | 1 | 4 |
| --- | --- | --- | --- |
| Nanoseconds | 12 | 240 | 500 |

That is about 1% of one signature today, and would be 15% of one in the vector prototype. A
coroutine runs task after task until one waits, so tasks with no cryptography cost almost nothing.
Coroutines and queues are pooled for the whole process, not per batch: the lab runs thousands of
nodes, and an idle one must hold no stacks. The price is that `Each` cannot be called from a
goroutine locked to its thread. At most 256 tasks are under way, so that a restart with 20,000
channels does not grow 20,000 stacks.

`iter.Pull` passes a panic to the caller but loses the stack where it happened, so the coroutine
records that first.

## What it measures

`go test -bench . ./internal/curve ./internal/commit`, on a shared AMD EPYC with gcc 12.2, while
other builds ran. A first single run was up to 1.9 times slower than these and sometimes put a batch
behind a lone call, so each figure is the best of 25 short runs. Points are compressed in and out;
parsing one takes a square root.

| Microseconds | Alone | In a batch of 32 |
| --- | --- | --- |
| Key from secret | 15.8 | 15.4 |
| Sign | 21.9 | 21.4 |
| Verify | 37.4 | 36.3 |
| Verify, all with one key | 36.0 | 30.5 |
| ECDH | 39.9 | 37.7 |
| Tweak-add, by the library's `tweak_add` | 27.4 | 26.9 |
| Tweak-add, by its fixed-base table and one addition (kept) | 22.2 | 22.3 |
| Revocation key, two general multiplications | 67.1 | 61.9 |
| Revocation key, one of them fixed-base (kept) | 64.3, an outlier | 47.3 |

With this back end, batching saves almost nothing: the call into C is lost in the noise. The one
gain is parsing a repeated key once, which is what a commitment's HTLC signatures need.

Each side knows the secret of one of the revocation key's two terms, which makes that term a multiple
of the generator. `Spec.PointSecret` and `Spec.RevocationSecret` pass it in.

One commitment, from its keys to its signatures (`BenchmarkRound`):

| HTLCs | Fundings | Sign, µs | Verify, µs | Of which laying out and hashing |
| --- | --- | --- | --- | --- |
| 0 | 1 | 100 | 113 | 1.3 |
| 1 | 1 | 167 | 207 | 2.5 |
| 5 | 1 | 255 | 332 | 5.0 |
| 1 | 4 | 394 | 431 | 9.5 |
| 5 | 4 | 673 | 1,002 | 17 |

Four fundings cost 2.1 to 3.0 times one, because keys and scripts are made once. A commitment with
no HTLC outputs skips two of its four keys. Digests are computed from serialized outputs with no
transaction built, and are under 3% of a round. Nearly all the rest is the curve, so only a vector
back end can move these figures much.

## A trap

If the peer's per-commitment point is not on the curve, the revocation key cannot be computed. The
peer's delayed key still can, since it only hashes the point. Signing with a zero in place of the
failed key would hand the peer a commitment that it can spend and we can never punish. So a template
with any failed key signs nothing.
