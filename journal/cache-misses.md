# Cache misses, from the shard to the signature

## The problem

The shard, the channel, its commitments, the switch and the mail took a quarter of the hub: 240 us a payment, in about eight visits to a channel.
No function was above 1.7%, and the profile's samples sat on loads. `announceSchedule` reads one flag, and took 400 ns a visit.

All runs are `rush.toml` at its peak and without splices, for 33 or 47 s, with `--scale 0.3 --load 0.8 --hub-cores 3 --hub-shards 15`, so that a shard sees
what it does at full size. The host is an 8-core Zen 5 virtual machine that also ran the peers, with AVX-512 IFMA. Its speed drifts by a fifth between runs.
So *this code* below is its share of the profile, coroutines included, over the curve's share. One run gives that to about 0.06.

## What memory costs there

A probe of dependent loads at random places, on the same machine:

| Working set | 256 kB | 1 MB | 4 MB | 16 MB | 256 MB |
| --- | --- | --- | --- | --- | --- |
| ns a load | 6 | 15 | 70 | 179 | 350 |
| With huge pages | 6 | 11 | 67 | 173 | 224 |

**The shared third-level cache is as good as absent,** and in a large heap over a third of a miss is the search for its page.
Then ten cold objects of 4 kB were each asked for and read in 32 places:

| ns an object | Asking | Reading |
| --- | --- | --- |
| Nothing asked | 0 | 5,200 |
| `PREFETCHT0` on each line | 460 | 1,700 |
| A real load from each line | 800 | 180 |
| The first byte of all ten, and then those loads | 540 | 170 |

**The processor drops hints** once about 24 are waiting. So `internal/prefetch` hints up to 1 kB, and really reads anything larger.
The floor for a channel of 4 kB is then 0.7 us a visit, or 6 us a payment, if it stayed in the cache for the whole Step. It does not.

## What each change gained

One run each. A row includes those above it, unless it says otherwise. Other work landed between the rows, so the later comparison on one base is the firmer.

| Change | Commit | This code | |
| --- | --- | --- | --- |
| Before | | 1.21 | |
| Hints for all of a Step's channels, level by level; one shared `init` | 7b07ed0 | 1.20 | **Nothing.** Most hints were dropped |
| The last coroutine first, in place of a queue, and its stack loaded ahead | 9f5960d | 1.16 | The queue went round all the idle stacks |
| Session, role, events and short lists inside their owner; later acknowledgements | 04be84e, 213edb7 | 1.15 | Lost in the noise |
| Real loads for large values (without the acknowledgements) | e083768 | 1.19, 1.20 | No gain shown |
| Loading again before advancing and before saving | | 1.06 | The second load cost half of the first |
| The same after a commitment's waits; its lists shared | 5aa9dbb | 1.05 | |
| Huge pages, by themselves on e083768 | d104174 | 1.01 | The whole hub 913 us against 981, and the peers 1,400 against 1,506 |

**The wrong guess was that a channel, once loaded, stays.** A Step is up to seven passes of the curve. Their tables, the other channels' stacks and whatever
the thread yields to push about half of it out of a 1 MB cache between one pass and the next.

These were not timed one by one: each HTLC's RIPEMD kept (5888c2f, at most 0.2% of the hub), a coroutine's closures loaded ahead, and a Step's lists of events and effects reused.
An HTLC's fields were ordered for `saturate.toml`, where passes over a channel's HTLCs were 6% of the hub.

## All of it, on one base

25cf9ea, with and without these commits, in turn. The pacing of huge pages and the agenda came later.

| | Before | After |
| --- | --- | --- |
| Rush: the hub, us a payment | 957, 845, 1,094 | 894, 765, 828 |
| This code, % of the hub | 29.6, 29.1, 28.2 | 22.9, 23.2, 23.0 |
| This code over the curve | 1.58, 1.41, 1.49 | 1.05, 1.07, 1.07 |
| The peers, us | 1,441, 1,303, 1,582 | 1,394, 1,232, 1,292 |
| Allocations, which follow the number of turns | 168, 155, 176 | 143, 128, 132 |
| `saturate.toml --scale 0.01` for 16 s: the hub, us | 222, 230 | 223, 220 |
| This code, % of the hub | 39.9, 41.1 | 33.2, 33.1 |

**The aim was half, and this is 0.71.** Why this base starts at 1.49 and the first table's at 1.21 was not found. Against that one the gain is an eighth.
All these runs missed the p99 limit, before and after. What is left is flat: loading ahead is 3.7% of the hub, hashing 2%, and nothing else over 0.6%.

## The agenda

Timers and vigils were lists, read whole whenever one was due. That was 0.8% of the hub while few channels waited. Once settled HTLCs could stay for 10 s, a third of
all channels were on both. Each is now a heap that holds the times itself, so only a channel that is due is touched. Together they are 0.5% of the hub. The lists were not timed under that load.

## Huge pages

Most systems give them only to a process that asks, and Go does not. `MADV_HUGEPAGE` would let the kernel refill what the runtime has given back, unknown to it. So a busy process
asks `mincore` every 3 s which blocks of its heap are wholly resident, and has just those collapsed. It cannot grow by that.

A first try collapsed the whole heap every second, and showed no gain in the whole hub's time. The second (d104174) collapsed all that was new at once. That cost 0.5% in the rush. But on `saturate.toml`, whose
heap grows throughout so short a run, it cost 3%, and the payments of every third second fell by a third, with 4,400 and 9,500 retries against 30. A rest of 20 ms after each page was worse, at 8%.
It now rests for a hundred times as long as each call took, so it costs at most 1% of a thread, and a heap takes a minute or more to move. On `saturate.toml` that was 1.1% of the hub, with no retries.
**The 7% was measured before this pacing,** and a short run now ends before it has the gain: one in the rush, on a later base, had this code at 1.24 of the curve. A long run has yet to confirm it.

## Mail

With 48 shards two of them exchange about three letters a second. An acknowledgement waited 100 ms for one to ride on, so most letters cost a second packet.
It now waits 1.1 s, and in a test of letters 0.3 and 0.6 s apart none travels alone. The packets saved in a hub were not counted.

The sender's first poll must wait as long, and that is the price: a lost packet that no other follows is repeated after 1.25 s, not 0.25. Most losses come with a new leader,
which asks at once for what it lacks. For 5 s after that, for a link's first letter, and on links with the control group, the old times hold.

On `silent-machine.toml --scale 0.6`, one run each, the p99 of disturbed payments was 3,188 ms before and 3,182 after, and each fault converged within 0.1 s of the same time.

## Tried and dropped

| Option | Result | Verdict |
| --- | --- | --- |
| No yielding between the curve's passes | This code 1.05, from 1.19 | Loading again gains the same, and yielding is there for latency |
| Besides that, shares of 20 events, so that they fit the cache | This code 21.9% of the hub from 24.0, and the curve 24.8% from 22.9 | What the cache gains, the lanes lose |
| Reading the hot functions' code, 640 kB, before each share | This code about 2 points less, at a cost of 1.5 | The code is cold too. It would need a list from a profile |
| Profile-guided compilation | 955 us against 981, and this code 1.25 | No gain that one run shows |
| Rests of 25 ms for 10 | 862 us against about 1,000, and the median 70 to 100 ms later | A matter for the turn's pacing |

## Not built

| Option | At most | Why not |
| --- | --- | --- |
| A commitment's keys derived one round ahead, which spares one wait in two | 1.4% of the hub | HTLC keys are needed only for some commitments, and guessing costs 0.5% |
| No digest of the slow state after a payment | 0.3%, and a third of the bytes loaded | It would bring back marks that someone must remember |
| Two streams of SHA-256 | 0.2% | Only the tweaks come in pairs. Hashing is 2% in all |

## Huge pages from the first touch

On a virtual machine whose host backs memory lazily, one collapse took about 20 ms. The process then moved 4 MB a second, and spent 4.5% of a small hub's CPU on that.
Advising `MADV_HUGEPAGE` alone would miss most of the heap: Go maps it 4 MB at a time, just before use, and a new mapping has no advice.

So a hub now allocates and frees four times its headroom at the start, without touching it. The runtime keeps those mappings, and advice on them holds. The advice is given while
the process is busy and withdrawn afterwards, so that the kernel does not refill the heap of a quiet one. Collapsing remains for what was touched earlier.

Both programs ran at once on the same cores, so that they met the same disturbances. The figures are microseconds a payment, without the advice and with it.

| | The hub | The peers |
| --- | --- | --- |
| The rush's flows, 5,000 channels, 660 a second | 1,159 and 1,063 | 1,569 and 1,393 |
| `saturate.toml`, scale 0.0024 | 279 and 281; 255 and 252 | 387 and 375; 304 and 293 |

In the second row the peers had 250 MB of huge pages against 25 MB, and were resident in 381 MB against 373. The hub's heaps were too small to get any. It was not timed at full size.
