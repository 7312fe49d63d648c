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
It lacks a later range check in the wrapper, which our parsed points do not need. We kept the newer
version at first, and went back to 1.16.0 for [the bindings](bindings.md).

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

`go test -bench . ./internal/curve ./internal/bolt3`, on a shared AMD EPYC with gcc 12.2, while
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

# The vector back end

[A later entry](curve-avx2.md) adds AVX2, a wide table for public scalars and remembered square roots.

## The problem

A forwarded payment takes about 50 curve jobs, which cost 1,200 µs in libsecp256k1. The prototype
showed what AVX-512 IFMA can do for 32 jobs of one kind on uncompressed points. Real batches hold 5
to 40 jobs of all kinds, on compressed points, and handle keys that guard money.

## Decisions

**Every job is a sum** of up to two multiples of given points and one of G. A batch goes through the
same stages whatever it holds: nonces, one inversion modulo n, square roots, the variable-base
ladder, the fixed-base ladder, one inversion modulo p. Each stage fills its lanes from all kinds.
Public scalars take the constant-time path too, since a second path would need its own vector.

**Complete formulas** (Renes, Costello and Batina), not Jacobian ones with exceptions patched in.
Counting multiplier instructions put them about 15% behind, but they have no special case to detect
and need no affine table. They are also two multiplications deep, which matters when a batch fills
only one vector. Each is one kernel:

| Nanoseconds for eight lanes | Doubling | Adding an affine point |
| --- | --- | --- |
| Prototype: Jacobian, a call per multiplication, one vector | 131 | 182 |
| The same, four vectors in step | 90 | 143 |
| Complete formulas, one kernel, one vector | 87 | 132 |

**The generator schedules and spills.** avo's allocator cannot spill, and an addition needs far more
than 32 registers, so avo only checks and prints the instructions. Each value in the generator
carries a bound, and an operation that could overflow stops it. Random tests cannot show as much: a
lost carry might need one input in 2^50.

**Scalars are split in two** by the curve's endomorphism, for G as well, so one table of 95 kB serves
both halves. With four sums or fewer, each half takes its own lane. Digits are odd, so none is zero.

**Nothing is routed to libsecp256k1 by count.** We expected it to win below two jobs, as it did against
the prototype. It loses even on one, except for a lone validity check, where they tie. So the functions
outside `Batch` use the lanes too. A signature that needs RFC 6979's second nonce does go there.

## What was tried

The host was shared and its speed swung by a factor of 1.7 from minute to minute, which at first
made the kernels look three times slower than predicted. Figures are the best of many short runs.

| Change | Result |
| --- | --- |
| First version: 43 windows of 6 bits for G, nonces from `crypto/sha256`, numbers as arrays | Mixed batch of 8: 8.8 µs a job, on a busy host |
| Halves in separate lanes, our own SHA kernel, numbers as structs | 6.3 on a busy host, 4.8 on a quiet one |
| Eight sums at once in the fixed-base ladder, when there are over four | Public in a batch of 32: 1.16 to 1.09 µs |
| Scheduler's reach of 30, 50, 80, 120, 200 operations | Doubling: 115, 98, 104, 87, 89 ns. No gain beyond; kept 140 |
| Carrying the high columns before folding, two multiplications fewer in each reduction | No gain. Dropped |
| The square root's chain held in registers | A lone root: 5.9 to 5.2 µs |
| The lookup table laid out by limb | Slower in isolation, 108 ns against 49 to 130. In the ladder, lookups are 4% of a batch. Dropped |

Costed and not built:

- A cache of decompressed points. Nearly every batch has a fresh point, and then the first 16 roots
  cost 7 µs together whether or not the others hit.
- Wide tables with gathers for public scalars. They would halve the fixed-base additions, for
  megabytes in each of thousands of processes.
- RFC 6979 in 16 lanes, as in the prototype. It beats the SHA instructions only above about eight
  signatures in a batch.
- Inversion in assembly. It takes 2 µs in Go, twice a batch, and might take half that.

## What it measures

`go test -run '^$' -bench Run ./internal/curve`, in microseconds a job, on a shared and busy AMD EPYC
(Zen 5) at about 3 GHz; the best of 80 short runs. Mixed is the blend of a forwarded payment. The last
column is the best of 20 in the same minute, and up to 1.4 times its earlier figures.

| Batch of | 1 | 2 | 4 | 8 | 16 | 32 | 128 | libsecp256k1, 32 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Public | 7.9 | 4.3 | 2.4 | 1.9 | 1.6 | 1.1 | 1.4 | 16 |
| TweakAdd | 13.5 | 7.1 | 3.9 | 2.7 | 2.1 | 1.9 | 1.8 | 24 |
| Combine | 28.5 | 13.8 | 8.5 | 7.7 | 7.4 | 7.6 | 7.9 | 75 |
| MulAdd | 29.4 | 15.0 | 8.0 | 5.1 | 4.5 | 4.4 | 4.4 | 54 |
| Mul, ECDH | 26.8 | 13.7 | 6.8 | 4.2 | 3.7 | 3.7 | 3.6 | 51 |
| Sign | 9.4 | 5.1 | 3.2 | 2.5 | 2.2 | 2.0 | 1.9 | 30 |
| Verify | 31.0 | 15.7 | 8.5 | 5.6 | 4.9 | 4.7 | 4.7 | 51 |
| Valid | 5.4 | 2.8 | 1.5 | 0.8 | 0.5 | 0.5 | 0.5 | 4.8 |
| Mixed | 16.6 | 12.3 | 8.4 | 4.8 | 3.3 | 2.9 | 2.3 | 29 |

The aim was the prototype's figures at 32: sign 1.6, verify 3.9, public 0.9, ECDH 3.0. That is missed
by about a quarter. Run again on this host, the prototype gave 1.8, 4.4, 1.05 and 3.7, without the 0.4
that it takes to decompress a point.

A batch's cost comes in steps. The variable-base ladder takes about 19 µs for up to four terms and 25
for eight; the fixed-base one 3.5 and 7. So two batches of 8 cost much more than one of 16. The kernels
take 80% of a mixed batch of 32, and what is left to gain lies in fewer jobs and fuller batches.

Start-up, with the table and the self-test, takes 2 ms more and allocates 310 kB, most of it garbage.

## How it was checked

| Check | Result |
| --- | --- |
| `go test ./internal/curve -run RandomOperations -v -timeout 0 -operations 100000000` | 101,690,786 operations, 1,379,289 of them failing ones, all as in libsecp256k1. 5,250 core-seconds |
| `go test ./internal/curve -run TimingIs -v -timeout 0 -timings 500000` | Largest \|t\| of 22 cases 2.8, against a threshold of 4.5. The two controls, which leak one bit by one scalar multiplication, gave 38 and 19 |
| `go test ./internal/curve -run '^$' -fuzz FuzzVector -fuzztime 120s -fuzzminimizetime 1s` | 812,826 batches, no difference |
| Exceptional additions, seen through a hook before each addition | Every addition of the fixed-base ladder is steered to equal, opposite and infinite points. The variable-base ladder meets equal and opposite points; for infinity the test passes it that point |
| Branches | A test holds the assembly to a list of instructions that cannot branch or index on data. The compiled Go scalar code was read once: its jumps are loops, bounds, stack checks and range checks |
| Nine faults put in on purpose, such as no guard against a zero in the shared inversion | Each failed a test or stopped the generator |

## Limits

- Whether a secret or a nonce is zero or out of range decides a branch. The first is the job's
  reported result, and the second happens once in 2^127.
- Go does not promise to keep masks free of branches, so run the timing test after a compiler upgrade.
- There is no blinding against power or electromagnetic analysis, which libsecp256k1 has for G.
- Working memory is wiped after each batch, but registers, stack frames and outgrown slices are not.
- Only Zen 5 has run the kernels. For arm64 the package was compiled and linked, not run.
