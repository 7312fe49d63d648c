package onchain

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	market     ln.FeeRate = 1250
	coinAmount ln.Sat     = 1_000_000
)

// world is one channel between alice, who opened it, and bob, on a chain that validates everything.
type world struct {
	t          *testing.T
	chain      *simchain.Chain
	now        time.Time
	curve      *curve.Batch
	alice, bob *node
	funder     *node // only pays for splices

	feeRate ln.FeeRate    // of commitments
	cutover bolt3.Cutover // of both sides
	// towerCutover is not before cutover.
	towerCutover bolt3.Cutover
	windowed     bool // of the HTLCs that are offered next
	fundings     []*funding
	payments     []*payment
	states       []balances // by commitment number
}

// node is one side: its keys, a plain wallet, and its Monitor once it has one.
type node struct {
	hold bool
	*world
	side    int
	ring    *keys.Ring
	secrets bolt3.Secrets
	party   bolt3.Party
	sweep   []byte

	free, lent []wallet.Coin
	owned      []wallet.Coin // all that it was ever given
	slowWallet bool          // Needs wait for grant
	needs      []wallet.Need

	snapshot, saved []byte
	closer          *Monitor
	cursor          chain.Cursor
	arrived         *chain.Block
	offline         bool
	forgetful       bool                   // it restarts before everything that it does
	censor          func(*wire.MsgTx) bool // true: the transaction never reaches the mempool
	falsePoints     map[int]curve.Point    // that it announces, by number
	noHistory       bool
	younger         []PostBackupHTLC
	lostForwards    []ln.Preimage
	keepsReserve    bool
	maySleep        bool
	sharers         Sharers
	// rival stands for another close of the same phone.
	rival     *node
	estimate  ln.FeeRate // zero for the market's
	dearest   ln.FeeRate
	shownTip  int32
	announced int32
	caveats   chain.Caveats

	status   Status
	outcomes map[uint64]Outcome
	sent     []*wire.MsgTx
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return anotherWorld(t)
}

func anotherWorld(t *testing.T) *world {
	w := &world{t: t, now: time.Unix(1_800_000_000, 0), curve: curve.NewBatchFrom(sameEntropy{}), feeRate: 2 * market}
	w.cutover = map[bolt3test.Mode]bolt3.Cutover{bolt3test.Fixed: bolt3.CutoverAt(0), bolt3test.Moved: bolt3.CutoverAt(2)}[bolt3test.Keys()]
	w.chain = simchain.New(w.now)
	w.chain.SetFeeRate(market)
	w.alice, w.bob, w.funder = w.newNode(0), w.newNode(1), w.newNode(2)
	for _, n := range w.nodes() {
		n.secrets = n.ring.Channel(n.peer().ring.NodeID(), salt, keys.ByPeer)
		n.party = bolt3.Party{Basepoints: n.secrets.Basepoints(w.curve), DustLimit: 354 + ln.Sat(n.side)*192, Delay: 20 + uint16(n.side)*5}
		n.receive(coinAmount, coinAmount, coinAmount, coinAmount)
	}
	w.open()
	return w
}

func (w *world) newNode(side int) *node {
	ring := keys.NewRing(keys.Seed{byte(side)})
	return &node{world: w, side: side, ring: ring, sweep: bolt3.KeyOutput(curve.Public(ring.Wallet(true, 0))), outcomes: map[uint64]Outcome{}}
}

func (w *world) nodes() []*node { return []*node{w.alice, w.bob} }
func (w *world) height() int32  { return w.chain.Tip().Height }
func (n *node) peer() *node     { return n.nodes()[1-n.side] }

// receive gives the wallet coins, which the next block confirms.
func (n *node) receive(amounts ...ln.Sat) {
	key := curve.Public(n.ring.Wallet(false, 0))
	for _, amount := range amounts {
		at, err := n.chain.Fund(wire.NewTxOut(int64(amount), bolt3.KeyOutput(key)))
		require.NoError(n.t, err)
		coin := wallet.Coin{OutPoint: at[0], Amount: amount, Key: key}
		n.free, n.owned = append(n.free, coin), append(n.owned, coin)
	}
}

// start freezes the channel as given, from the current tip.
func (n *node) start(s *Snapshot) {
	n.snapshot, n.cursor = codec.Marshal(s), n.chain.Tip()
	n.restart()
	n.follow()
}

// close publishes the node's commitment.
func (n *node) close() {
	n.start(n.latest())
	n.act()
}

// watch makes the node a silent party until something spends the funding.
func (n *node) watch(s *Snapshot) {
	n.censor = func(tx *wire.MsgTx) bool { return n.status.Kind == Unspent }
	n.start(s)
}

func (n *node) restart() {
	cfg := Config{Ring: n.ring, Curve: n.curve, LostForwards: func() (all []LostForward) {
		for _, preimage := range n.lostForwards {
			all = append(all, LostForward{Preimage: preimage, Hash: preimage.Hash(), Most: ln.MaxMoney})
		}
		return all
	}}
	if !n.noHistory {
		cfg.Past = func(_ uint64, _ []byte, visit func(PastHTLC) bool) []byte {
			for _, p := range n.payments {
				if !visit(PastHTLC{Offered: p.from == n, ShortHash: hashes.RIPEMD160(p.preimage.Hash()), Expiry: p.expiry}) {
					break
				}
			}
			return nil
		}
	}
	n.closer = New(cfg, codec.Stored[Snapshot](n.snapshot), n.saved)
}

func (n *node) follow() { n.chain.Source().Next(n.cursor, func(b *chain.Block) { n.arrived = b }) }

// sync connects the blocks that the node has not seen, acting after each.
func (n *node) sync() {
	for n.closer != nil && !n.offline && n.arrived != nil {
		b := n.arrived
		n.arrived, n.cursor = nil, b.Cursor
		if n.forgetful {
			n.restart()
		}
		n.closer.Connect(b)
		n.act()
		n.follow()
	}
}

func (n *node) view() View {
	return View{Height: n.cursor.Height, Tip: cmp.Or(n.shownTip, n.height()), Announced: n.announced, FeeRate: cmp.Or(n.estimate, n.chain.FeeRate()), Dearest: n.dearest, Caveats: n.caveats, Now: n.now, Hold: n.hold, KeepsReserve: n.keepsReserve, MaySleep: n.maySleep, Sharers: n.sharers}
}

func (n *node) act() Result {
	if n.rival != nil {
		handovers, _ := Allot([]Party{{n.closer, n.view()}, {n.rival.closer, n.rival.view()}})
		for _, h := range handovers {
			require.Zero(n.t, h.From)
			n.lent = slices.DeleteFunc(n.lent, func(c wallet.Coin) bool { return c == h.Coin })
		}
	}
	r := n.closer.Act(n.view())
	n.younger = append(n.younger, r.Younger...)
	n.status = r.Status
	if r.State != nil {
		n.saved = r.State
	}
	for _, o := range r.Outcomes {
		require.NotContains(n.t, n.outcomes, o.ID, "a second outcome")
		require.Equal(n.t, []byte{0, byte(o.ID)}, o.Origin)
		n.outcomes[o.ID] = o
	}
	for _, tx := range r.Broadcast {
		n.sent = append(n.sent, tx)
		if n.censor != nil && n.censor(tx) {
			continue
		}
		if err := n.chain.Submit(tx); err != nil {
			// Losing a race is normal. Being invalid, early or not standard is not.
			require.Regexp(n.t, "missing|replacement|conflict|already", err.Error())
		}
	}
	for _, back := range r.Returned {
		n.lent = slices.DeleteFunc(n.lent, func(c wallet.Coin) bool { return c == back.Coin })
		if n.chain.Output(back.Coin.OutPoint).Unspent {
			n.free = append(n.free, back.Coin)
		}
	}
	n.needs = append(n.needs, r.Needs...)
	if !n.slowWallet {
		n.grant()
	}
	return r
}

func (n *node) grant() {
	if len(n.needs) == 0 {
		return
	}
	if n.forgetful {
		n.restart()
	}
	for _, need := range n.needs {
		take, lacks := 0, need.Amount
		for ; lacks > 0 && take < min(len(n.free), need.MaxCoins); take++ {
			lacks -= n.free[take].Amount - need.FeeRate.Fee(bolt3.KeyInputWeight)
		}
		if lacks > 0 && (need.Least == 0 || need.Amount-lacks < need.Least) {
			take = 0
		}
		n.closer.Grant(n.free[:take], n.cursor.Height)
		n.lent, n.free = append(n.lent, n.free[:take]...), n.free[take:]
	}
	n.needs = nil
	n.act()
}

func (w *world) tick() time.Time {
	w.now = w.now.Add(time.Minute)
	return w.now
}

func (w *world) sync() {
	w.alice.sync()
	w.bob.sync()
}

func (w *world) mine(blocks int) {
	for range blocks {
		w.chain.Mine(w.tick())
		w.sync()
	}
}

func (w *world) mineTo(height int32) { w.mine(int(height - w.height())) }

func (w *world) reorg(depth int, tip ...*wire.MsgTx) {
	require.NoError(w.t, w.chain.Reorg(w.tick(), depth, tip...))
	w.sync()
}

func (w *world) force(tx *wire.MsgTx) { require.NoError(w.t, w.chain.Force(tx)) }

// settle mines until every running Monitor has settled and given back its coins.
func (w *world) settle() {
	w.t.Helper()
	for range 200 {
		w.mine(1)
		if !slices.ContainsFunc(w.nodes(), func(n *node) bool {
			return n.closer != nil && !n.offline && (!n.status.Settled || len(n.lent) > 0)
		}) {
			return
		}
	}
	require.FailNow(w.t, "not settled", "alice %+v\nbob %+v", w.alice.status, w.bob.status)
}

// mined returns those of the node's transactions that are in the chain, except spends of fundings.
func (n *node) mined() (records []simchain.Record) {
	seen := map[chainhash.Hash]bool{}
	for _, tx := range n.sent {
		r, _ := n.chain.Lookup(tx.TxHash())
		if r.Height != 0 && !seen[r.ID] && !n.spendsFunding(tx) {
			records, seen[r.ID] = append(records, r), true
		}
	}
	return records
}

func (w *world) spendsFunding(tx *wire.MsgTx) bool {
	return slices.ContainsFunc(w.fundings, func(f *funding) bool { return f.at == tx.TxIn[0].PreviousOutPoint })
}

func (n *node) fees() (total ln.Sat) {
	for _, r := range n.mined() {
		total += r.Fee
	}
	return total
}

// gained counts, from the chain alone, what the wallet has got out of the channel. It adds back the
// fees of the node's claims and leaves out its anchor, so that tests can expect exact balances.
func (n *node) gained() ln.Sat {
	total := n.fees()
	for height := int32(simchain.StartHeight); height <= n.height(); height++ {
		for _, at := range n.chain.Block(height).Paying(n.sweep) {
			total += n.chain.Output(at).Amount
		}
	}
	for _, coin := range n.owned {
		total += n.chain.Output(coin.OutPoint).Amount - coin.Amount
	}
	for _, r := range n.mined() {
		if n.isAnchorSpend(r.Tx) {
			total -= bolt3.AnchorAmount
		}
	}
	return total
}

func (n *node) isAnchorSpend(tx *wire.MsgTx) bool {
	return slices.ContainsFunc(n.fundings, func(f *funding) bool {
		return bytes.Equal(tx.TxIn[0].Witness[1], bolt3.AnchorScript(f.keys[n.side]))
	})
}

func (n *node) expectGain(want ln.Sat) {
	n.t.Helper()
	require.Equal(n.t, want, n.gained())
	require.LessOrEqual(n.t, n.fees(), want)
}

func (n *node) expectPaid(payments ...*payment) {
	n.t.Helper()
	for _, p := range payments {
		require.Equal(n.t, &p.preimage, n.outcomes[p.id].Preimage, "payment %d", p.id)
	}
}

func (n *node) expectFailed(payments ...*payment) {
	n.t.Helper()
	for _, p := range payments {
		require.Equal(n.t, Outcome{ID: p.id, Origin: []byte{0, byte(p.id)}}, n.outcomes[p.id])
	}
}

// sameEntropy has equal hashes signed alike, so that two runs can be compared byte for byte.
type sameEntropy struct{}

func (sameEntropy) Read(p []byte) (int, error) { return copy(p, bytes.Repeat([]byte{1}, len(p))), nil }

func (w *world) scheme(number uint64) bolt3.Scheme {
	return bolt3.SchemeAt(number, w.cutover, w.towerCutover)
}
