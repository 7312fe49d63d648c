package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// This file is the channel as both sides would have signed it. Arrays are indexed by node.side.

const (
	aliceStart ln.Sat = 6_000_000
	bobStart   ln.Sat = 4_000_000
)

var salt = [32]byte{9}

type funding struct {
	at       wire.OutPoint
	capacity ln.Sat
	keys     [2]curve.Point
	delta    [2]ln.Sat
	tx       *wire.MsgTx // nil for the first
	fee      ln.Sat
}

type payment struct {
	id       uint64
	from     *node
	amount   ln.Sat
	preimage ln.Preimage
	expiry   uint32
	windowed bool
	known    bool   // to the receiver
	prepaid  ln.Sat // the fee of the receiver's prepaid claim
}

// balances is one commitment number's contents.
type balances struct {
	of    [2]ln.Sat
	htlcs []*payment
}

func (w *world) newFunding(capacity ln.Sat) (*funding, *wire.TxOut) {
	f := &funding{capacity: capacity}
	for _, n := range w.nodes() {
		f.keys[n.side] = curve.Public(n.ring.Funding(salt, uint64(len(w.fundings))))
	}
	w.fundings = append(w.fundings, f)
	return f, wire.NewTxOut(int64(capacity), bolt3.FundingOutput(f.keys[0], f.keys[1]))
}

func (w *world) open() {
	f, out := w.newFunding(aliceStart + bobStart)
	at, err := w.chain.Fund(out)
	require.NoError(w.t, err)
	f.at = at[0]
	w.funder.receive(50_000_000)
	w.states = []balances{{of: [2]ln.Sat{aliceStart, bobStart}}}
	w.mine(chain.FinalDepth)
}

// signTogether signs input 0, which spends the first funding.
func (w *world) signTogether(tx *wire.MsgTx) *wire.MsgTx {
	f := w.fundings[0]
	hash := bolt3.NewHasher(tx).SigHash(0, bolt3.FundingScript(f.keys[0], f.keys[1]), f.capacity)
	tx.TxIn[0].Witness = bolt3.FundingWitness(f.keys[0], f.keys[1],
		curvetest.Sign(w.alice.ring.Funding(salt, 0), hash), curvetest.Sign(w.bob.ring.Funding(salt, 0), hash))
	return tx
}

// splice makes a signed candidate, without publishing it. padding adds other people's outputs.
func (w *world) splice(alice, bob, fee ln.Sat, padding int) *funding {
	coin := w.funder.free[0]
	f, out := w.newFunding(w.fundings[0].capacity + alice + bob)
	f.delta, f.fee = [2]ln.Sat{alice, bob}, fee
	f.tx = &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: w.fundings[0].at}, {PreviousOutPoint: coin.OutPoint}}}
	f.tx.AddTxOut(wire.NewTxOut(int64(coin.Amount-alice-bob-fee)-1000*int64(padding), w.funder.sweep))
	for range padding {
		f.tx.AddTxOut(wire.NewTxOut(1000, w.funder.sweep))
	}
	f.tx.AddTxOut(out)
	w.signTogether(f.tx).TxIn[1].Witness = wallet.Sign(w.curve, w.funder.ring, bolt3.NewHasher(f.tx), 1, coin)
	f.at = wire.OutPoint{Hash: f.tx.TxHash(), Index: uint32(len(f.tx.TxOut) - 1)}
	return f
}

func (w *world) number() int { return len(w.states) - 1 }

func (w *world) advance() *balances {
	last := w.states[w.number()]
	w.states = append(w.states, balances{last.of, slices.Clone(last.htlcs)})
	return &w.states[w.number()]
}

// offer adds an HTLC in a new commitment. It expires after the given number of blocks.
func (n *node) offer(amount ln.Sat, blocks int32) *payment {
	id := len(n.payments)
	p := &payment{id: uint64(id), from: n, amount: amount, preimage: ln.Preimage{1, byte(id), byte(id >> 8)}, expiry: uint32(n.height() + blocks), windowed: n.windowed}
	n.payments = append(n.payments, p)
	s := n.advance()
	s.of[n.side], s.htlcs = s.of[n.side]-amount, append(s.htlcs, p)
	return p
}

// reveal gives the receiver the preimage.
func (p *payment) reveal() *payment {
	p.known = true
	if to := p.from.peer(); to.closer != nil {
		require.True(to.t, to.closer.Fulfil(p.id, p.preimage))
		to.act()
	}
	return p
}

// fulfil removes the HTLC in a new commitment, and pays its receiver.
func (p *payment) fulfil() {
	s := p.reveal().from.advance()
	s.of[1-p.from.side] += p.amount
	s.htlcs = slices.DeleteFunc(s.htlcs, func(other *payment) bool { return other == p })
}

func (n *node) point(number int) curve.Point {
	if point, lied := n.falsePoints[number]; lied {
		return point
	}
	return n.scheme(uint64(number)).Point(bolt3.CommitmentSecret(n.secrets.Seed, uint64(number)))
}

// signed returns the peer's signatures for the node's commitment, and the finished transaction.
func (n *node) signed(number int, f *funding) (*bolt3.Sigs, *wire.MsgTx) {
	peer, s, key := n.peer(), n.states[number], uint64(slices.Index(n.fundings, f))
	spec := bolt3.Spec{Owner: &n.party, Other: &peer.party, OwnerOpened: n == n.alice, Number: uint64(number), Point: n.point(number), FeeRate: n.feeRate}
	for _, p := range s.htlcs {
		spec.HTLCs = append(spec.HTLCs, bolt3.HTLC{Offered: p.from == n, Amount: p.amount.Msat(), Hash: p.preimage.Hash(), Expiry: p.expiry, Windowed: p.windowed})
		if p.from != n {
			spec.HTLCs[len(spec.HTLCs)-1].Fee = p.prepaid
		}
	}
	on := bolt3.Funding{OutPoint: f.at, Capacity: f.capacity, OwnerKey: f.keys[n.side], OtherKey: f.keys[peer.side],
		ToOwner: (s.of[n.side] + f.delta[n.side]).Msat(), ToOther: (s.of[peer.side] + f.delta[peer.side]).Msat()}
	template := bolt3.NewTemplate(n.curve, spec)
	sigs := template.Sign(n.curve, []bolt3.Funding{on}, []curve.Scalar{peer.ring.Funding(salt, key)}, peer.secrets.HTLC)
	tx, _ := template.Signed(n.curve, on, n.ring.Funding(salt, key), sigs[0].Commit)
	return &sigs[0], tx
}

func (n *node) commitment(number int, f *funding) *wire.MsgTx {
	_, tx := n.signed(number, f)
	return tx
}

func (n *node) latest() *Snapshot { return n.at(n.number(), n.number()) }

// at is the node's snapshot when it holds commitment ours and the peer has not revoked theirs.
func (n *node) at(ours int, theirs ...int) *Snapshot {
	peer := n.peer()
	s := &Snapshot{Peer: peer.ring.NodeID(), Salt: salt, Us: n.party, Them: peer.party, WeOpened: n == n.alice, Sweep: n.sweep, TheirCutover: n.cutover, TheirTowerCutover: n.towerCutover}
	var live []*payment
	describe := func(number int) Commitment {
		state := n.states[number]
		c := Commitment{Number: uint64(number), Point: peer.point(number), FeeRate: n.feeRate, ToUs: state.of[n.side].Msat(), ToThem: state.of[peer.side].Msat()}
		for _, p := range state.htlcs {
			if !slices.Contains(live, p) {
				live = append(live, p)
			}
			c.HTLCs = append(c.HTLCs, slices.Index(live, p))
		}
		return c
	}
	s.Ours = describe(ours)
	for _, number := range theirs {
		s.Theirs = append(s.Theirs, describe(number))
	}
	for _, p := range live {
		h := HTLC{Offered: p.from == n, ID: p.id, Amount: p.amount.Msat(), Hash: p.preimage.Hash(), Expiry: p.expiry, Windowed: p.windowed, Origin: []byte{0, byte(p.id)}}
		if !h.Offered {
			h.Fee = p.prepaid
		}
		if p.known && !h.Offered {
			h.Preimage = &p.preimage
		}
		s.HTLCs = append(s.HTLCs, h)
	}
	for number := range uint64(theirs[0]) {
		_, err := s.Revocations.Add(number, bolt3.CommitmentSecret(peer.secrets.Seed, number))
		require.NoError(n.t, err)
	}
	for key, f := range n.fundings {
		record, _ := n.chain.Lookup(f.at.Hash)
		one := Funding{OutPoint: f.at, Capacity: f.capacity, OurKey: uint64(key), TheirKey: f.keys[peer.side],
			OurDelta: f.delta[n.side].Msat(), TheirDelta: f.delta[peer.side].Msat(), ConfirmedAt: record.Height}
		one.Sigs, _ = n.signed(ours, f)
		if f.tx != nil {
			one.Spends, one.Fee = n.fundings[0].at, f.fee
			one.Weight = weightOf(f.tx)
		}
		s.Fundings = append(s.Fundings, one)
	}
	return s
}

func weightOf(tx *wire.MsgTx) ln.Weight {
	return ln.Weight(3*tx.SerializeSizeStripped() + tx.SerializeSize())
}

// cost is what alice pays for a commitment with that many HTLC outputs.
func (w *world) cost(htlcs int) ln.Sat { return bolt3.Cost(w.feeRate, htlcs) }

func closingTx(w *world) *wire.MsgTx {
	return bolt3.ClosingTx(w.fundings[0].at, wire.NewTxOut(int64(aliceStart-1000), w.alice.sweep), wire.NewTxOut(int64(bobStart), w.bob.sweep))
}
