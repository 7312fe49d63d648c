package sim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/simchain"
)

// epoch is what every clock reads at the start, but for its own error.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

const ms = time.Millisecond

// world is one run. Everything in it happens as an event, one at a time.
type world struct {
	// reorgedFundings says that the run has had a reorg of final blocks, which nodes must log as an error.
	reorgedFundings bool
	// reorgedTo is the tip that the last shallow reorg left.
	reorgedTo int32
	Options
	rand     *rand.Rand
	curve    *curve.Batch
	now      time.Duration
	events   events
	sequence uint64

	err    error
	digest uint64
	counts map[string]int

	hub   *node
	nodes []*node // the hub first
	conns []*conn
	mesh  mesh
	chain *simchain.Chain
	miner miner
	draws int // of the next block's time
	// blockGap is the mean time between the storm's blocks.
	blockGap time.Duration
	minedAt  map[int32]time.Duration
	market   map[int32]ln.FeeRate // when each block was mined
	loans    []*loan
	cover    cover

	// What has been seen from outside the nodes.
	channels   []*channel
	byID       map[ln.ChannelID]*channel
	byFunding  map[wire.OutPoint]*channel
	txs        map[chainhash.Hash]*wire.MsgTx
	publishers map[chainhash.Hash][]*node
	// outside has the scripts of the clients' payouts and withdrawals.
	outside map[string]bool

	payments []*payment
	byHash   map[ln.Hash]*payment
	// firstPayments are those that order a channel. Each joins payments when the hub passes it on.
	firstPayments []*payment
	payouts       []payout
	newcomers     int
	// requests counts the idempotency keys that have been made up.
	requests      int
	network       *network
	tower         *watchtower
	keeper        *keeper
	storming      bool
	corner        corner
	plot          plot
	policy        ln.Policy
	strangerLimit ln.Sat
	answered      map[answer]bool
	// pace stretches the storm, which ends at calmAt.
	pace int64
	// long says that it lasts for long enough, in blocks, for HTLCs to expire.
	long         bool
	calmAt       time.Duration
	lastRestored *machine
	tripwires    []*tripwire
	splits       splits
	impostors    impostors
	// rewinds has the rows that each override of one of the hub's groups took it back to, or nil if it lost none.
	rewinds map[group.Index][]rows
}

func newWorld(seed uint64, options Options) *world {
	return &world{
		Options: options, policy: stormPolicy, rand: rand.New(rand.NewPCG(seed, 0x5b11ced)), curve: curve.NewBatchFrom(rand.NewChaCha8([32]byte{})),
		counts: map[string]int{}, chain: simchain.New(epoch), market: map[int32]ln.FeeRate{}, minedAt: map[int32]time.Duration{}, byHash: map[ln.Hash]*payment{},
		byID: map[ln.ChannelID]*channel{}, byFunding: map[wire.OutPoint]*channel{},
		txs: map[chainhash.Hash]*wire.MsgTx{}, publishers: map[chainhash.Hash][]*node{}, outside: map[string]bool{}, rewinds: map[group.Index][]rows{},
	}
}

func (w *world) close() {
	for _, n := range w.nodes {
		for _, m := range n.machines {
			m.dispose()
		}
	}
	if w.keeper != nil {
		for _, m := range w.keeper.ghosts {
			m.dispose()
		}
	}
}

type event struct {
	at       time.Duration
	sequence uint64
	do       func()
}

// events is a heap. Those of one instant keep the order in which they were scheduled.
type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].sequence < e[j].sequence
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.sequence++
	heap.Push(&w.events, &event{w.now + max(d, 0), w.sequence, do})
}

// maxInstant is how many events can share one instant before it counts as a busy loop.
const maxInstant = 100_000

// until runs events until done, and reports whether that came within limit. It leaves the run, by a
// panic, once a promise is broken. Only the script of the run calls it, never an event.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end, instant := w.now+limit, 0
	for {
		switch {
		case w.err != nil:
			panic(w.err)
		case done():
			return true
		case len(w.events) == 0 || w.events[0].at > end:
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(*event)
		instant++
		if e.at > w.now {
			instant = 0
		} else if instant > maxInstant {
			w.fail("time stands still: something wakes itself without end")
		}
		w.now = e.at
		e.do()
	}
}

func (w *world) sleep(d time.Duration) { w.until(d, func() bool { return false }) }

// await fails the run unless obstacle, which it tries a few times a second, returns "" within limit.
func (w *world) await(limit time.Duration, goal string, obstacle func() string) {
	end := w.now + limit
	for why := obstacle(); why != ""; why = obstacle() {
		if w.now > end {
			w.fail("%s within %v: %s", goal, limit, why)
		}
		w.sleep(400 * ms)
	}
}

// note adds data, and the time, to the run's digest.
func (w *world) note(data []byte) {
	w.digest = (w.digest^uint64(crc32.ChecksumIEEE(data)))*1099511628211 + uint64(w.now)
}

func (w *world) count(what string) { w.counts[what]++ }

func (w *world) say(who any, format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%8.3f %-12v %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) between(least, most time.Duration) time.Duration { return least + w.upTo(most-least) }

// around draws the gap between events that come at random with that mean.
func (w *world) around(mean time.Duration) time.Duration {
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func (w *world) secret() (s [32]byte) {
	for i := range s {
		s[i] = byte(w.rand.Uint32())
	}
	return s
}

func (w *world) newKey() string {
	w.requests++
	return fmt.Sprintf("k%d", w.requests)
}

// pick returns the zero value if there is nothing to choose from.
func pick[T any](w *world, choices ...T) (chosen T) {
	if len(choices) > 0 {
		chosen = choices[w.rand.IntN(len(choices))]
	}
	return chosen
}

func where[T any](all []T, match func(T) bool) (some []T) {
	for _, v := range all {
		if match(v) {
			some = append(some, v)
		}
	}
	return some
}
