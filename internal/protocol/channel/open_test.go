package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/impostor"
	"harborlane.example/spliced/internal/lab/rig"
)

func orderOpen(w *rig.World, from, to *rig.Node, push ln.Msat) *grouptest.Call {
	w.Connect(from, to)
	w.Run()
	return from.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: to.ID, Capacity: rig.Capacity, Push: push}}})
}

func TestOpen(t *testing.T) {
	w, a, b := strangers(t)
	call := orderOpen(w, a, b, 300_000_500)
	w.Run()
	opened, x := rig.Answer[op.Opened](w, call), w.Connect(a, b)
	x.From(a).Said("open_channel funding_created")
	x.From(b).Said("accept_channel funding_signed")
	alice := w.Ends(a, b, wire.OutPoint{Hash: opened.TxID})

	w.Mine(2)
	rig.Equal(w, "status at depth 2", alice.View().Status, op.ChannelOpening)
	alice.Pay(alice.Far, some).Fails(op.PeerOffline)
	w.Mine(1)
	alice.Out.Said("channel_ready")
	alice.Far.Out.Said("channel_ready")
	alice.Agree(0)
	alice.Far.Owns(300_000_500)
	rig.Equal(w, "bob's hint", alice.Far.View().Hint, alice.Far.Hint())
	rig.Equal(w, "alice's coins", a.Wallet().Spendable, 3*rig.Coin-rig.Capacity-opened.Fee)
	// BOLT 3: 1,124 weight units, and two anchors.
	rig.Equal(w, "alice's output", alice.Commitments()[0].ToLocal, 1_699_999-1405-660)
	rig.Equal(w, "bob's output", alice.Far.Commitments()[0].ToLocal, 300_000)
}

func TestBadTermsAreRefused(t *testing.T) {
	terms := map[string]func(*lnwire.ChannelTerms, *lnwire.ChannelKeys){
		"huge dust limit":    func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.DustLimit = 15_000 },
		"tiny dust limit":    func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.DustLimit = 353 },
		"reserve below dust": func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.Reserve = 353 },
		"huge reserve":       func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.Reserve = rig.Half },
		"long delay":         func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.ToSelfDelay = 50_000 },
		"484 HTLCs":          func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.MaxAcceptedHTLCs = 484 },
		"no channel type":    func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) { m.ChannelType = nil },
		"no anchors": func(m *lnwire.ChannelTerms, _ *lnwire.ChannelKeys) {
			m.ChannelType = new(lnwire.Features(nil).Require(lnwire.StaticRemoteKey))
		},
		"key off the curve": func(_ *lnwire.ChannelTerms, k *lnwire.ChannelKeys) { k.HTLCBasepoint = curve.Point{2, 32: 5} },
	}
	cases := map[string]func(fromAlice, fromBob *rig.Lane){
		"another chain":  func(l, _ *rig.Lane) { rig.Edit(l, func(m *lnwire.OpenChannel) { m.Chain[0]++ }) },
		"push over all":  func(l, _ *rig.Lane) { rig.Edit(l, func(m *lnwire.OpenChannel) { m.Push = m.Funding.Msat() + 1 }) },
		"push with fees": func(l, _ *rig.Lane) { rig.Edit(l, func(m *lnwire.OpenChannel) { m.Push = m.Funding.Msat() }) },
		"no fee":         func(l, _ *rig.Lane) { rig.Edit(l, func(m *lnwire.OpenChannel) { m.FeeRate = 252 }) },
		"endless depth":  func(_, l *rig.Lane) { rig.Edit(l, func(m *lnwire.AcceptChannel) { m.MinimumDepth = 100_000 }) },
		"another type accepted": func(_, l *rig.Lane) {
			rig.Edit(l, func(m *lnwire.AcceptChannel) { m.ChannelType = new(lnwire.AnchorChannel()) })
		},
		"bad funding_created": func(l, _ *rig.Lane) { rig.Edit(l, func(m *lnwire.FundingCreated) { m.Signature[9]++ }) },
		"bad funding_signed":  func(_, l *rig.Lane) { rig.Edit(l, func(m *lnwire.FundingSigned) { m.Signature[9]++ }) },
	}
	for name, edit := range terms {
		cases[name+" in open_channel"] = func(l, _ *rig.Lane) {
			rig.Edit(l, func(m *lnwire.OpenChannel) { edit(&m.ChannelTerms, &m.ChannelKeys) })
		}
		cases[name+" in accept_channel"] = func(_, l *rig.Lane) {
			rig.Edit(l, func(m *lnwire.AcceptChannel) { edit(&m.ChannelTerms, &m.ChannelKeys) })
		}
	}
	for name, tamper := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a, b := strangers(t)
			x := w.Connect(a, b)
			tamper(x.From(a), x.From(b))
			call := orderOpen(w, a, b, 0)
			w.Run()
			rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.Rejected)
			w.Must(len(a.Broadcast)+len(a.Channels())+len(b.Channels()) == 0, "nothing is left", a.Channels(), b.Channels())
			rig.Equal(w, "alice's coins", a.Wallet().Spendable, 3*rig.Coin)
		})
	}
}

func TestAReorgOfTheFundingRestartsItsDepth(t *testing.T) {
	w, a, b := strangers(t)
	call := orderOpen(w, a, b, half)
	w.Run()
	alice := w.Ends(a, b, wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID})
	w.Mine(2)
	w.Must(w.Chain.Reorg(w.Now(), 2) == nil, "the reorg works")
	w.Mine(1)
	alice.Out.Said()
	alice.Far.Out.Said()
	w.Mine(1)
	alice.Agree(0)
}

func TestChannelReadyIsNeverLost(t *testing.T) {
	everywhere(t, 4, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, a, b := strangers(t)
		call := orderOpen(w, a, b, half)
		w.Run()
		alice := w.Ends(a, b, wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID})
		w.Mine(2)
		strike(w, alice)
		w.Mine(1)
		calm(w)
		alice.Wire.Civil()
		paysBothWays(alice)
		w.Must(alice.View().Hint.Policy == alice.Hint().Policy && alice.Far.View().Hint.Policy == alice.Far.Hint().Policy, "each knows the other's policy")
	})
}

// The opener signs a commitment for an output of the agreed script and amount, and mines another.
func TestHazard41WrongFundingOutput(t *testing.T) {
	for name, spoil := range map[string]func(*wire.TxOut){
		"right":  func(*wire.TxOut) {},
		"amount": func(out *wire.TxOut) { out.Value-- },
		"script": func(out *wire.TxOut) { out.PkScript[5]++ },
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := strangers(t)
			x := w.Connect(a, b)
			x.From(b).Hold()
			orderOpen(w, a, b, 0)
			w.Run()
			open := rig.Last[*lnwire.OpenChannel](x.From(a))
			open.FundingKey = impostor.FundingKey()
			open.ID[0]++
			x.From(a).Inject(open)
			w.Run()
			accept := rig.Last[*lnwire.AcceptChannel](x.From(b))

			out := wire.NewTxOut(int64(open.Funding), bolt3.FundingOutput(open.FundingKey, accept.FundingKey))
			spoil(out)
			at, _ := w.Chain.Fund(out)
			x.From(a).Inject(impostor.Created(open, accept, at[0]))
			w.Run()
			rig.Last[*lnwire.FundingSigned](x.From(b))
			x.From(a).Inject(&lnwire.ChannelReady{On: lnwire.On{ID: ln.NewChannelID(at[0])}, NextPoint: open.FirstPoint})
			w.Mine(6)
			rig.Equal(w, "usable", b.Channels()[0].Status == op.ChannelOpen, name == "right")
		})
	}
}

func TestHazard41AnOutputFundsOneChannel(t *testing.T) {
	w, alice, bob := standardPair(t)
	before := bob.View()
	rig.Edit(alice.Out, func(m *lnwire.FundingCreated) { m.TxID, m.Index = before.Funding.Hash, uint16(before.Funding.Index) })
	call := orderOpen(w, alice.Node, bob.Node, 0)
	w.Run()
	_ = rig.Answer[op.Error](w, call)
	w.Heal()
	rig.Equal(w, "bob's channels", bob.Channels(), []op.Channel{before})
	paysBothWays(alice)
}

func TestAChannelThatIsNeverFundedIsForgotten(t *testing.T) {
	t.Parallel()
	w, a, b := strangers(t)
	a.Mute = true
	orderOpen(w, a, b, half)
	w.Run()
	a.Stop()
	w.Mine(2016)
	rig.Equal(w, "channels", len(b.Channels()), 1)
	w.Mine(1)
	rig.Equal(w, "channels", len(b.Channels()), 0)
}

func TestTheWaitForAFundingBeginsWhenItIsSignedFor(t *testing.T) {
	t.Parallel()
	w, a, b := strangers(t)
	a.Mute = true
	out := w.Connect(a, b).From(a)
	out.HoldAt(new(lnwire.FundingCreated).Type())
	orderOpen(w, a, b, half)
	w.Run()
	w.Mine(1)
	out.Release()
	w.Run()
	a.Stop()
	w.Mine(2016)
	rig.Equal(w, "channels", len(b.Channels()), 1)
	w.Mine(1)
	rig.Equal(w, "channels", len(b.Channels()), 0)
}

// An opener that has lost its disk gets its money back only through the acceptor's commitment.
func TestAnAcceptorWithNothingAtStakeStillCloses(t *testing.T) {
	w, a, b := strangers(t)
	call := orderOpen(w, a, b, 0)
	w.Run()
	funding := wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID}
	w.Connect(a, b).From(a).Inject(&lnwire.Error{On: lnwire.On{ID: ln.NewChannelID(funding)}})
	w.Run()
	a.Stop()
	w.Mine(6)
	w.Must(len(w.Chain.Spenders(funding)) == 1, "bob has published his commitment")
}

func TestAChannelThatItsOpenerGaveUpIsNotReestablished(t *testing.T) {
	w, a, b := strangers(t)
	call := orderOpen(w, a, b, 0)
	w.Run()
	funding := wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID}
	link := w.Connect(a, b)
	link.From(a).Inject(&lnwire.Error{On: lnwire.On{ID: ln.NewChannelID(funding)}})
	w.Run()
	before := len(rig.Sent[*lnwire.ChannelReestablish](link.From(b)))
	link.Cut()
	w.Run()
	link = w.Connect(a, b)
	w.Run()
	rig.Equal(w, "bob's greetings", len(rig.Sent[*lnwire.ChannelReestablish](link.From(b))), before)
	a.Stop()
	w.Mine(6)
	w.Must(len(w.Chain.Spenders(funding)) == 1, "bob has published his commitment")
}

// With our keys as its own, a peer's revoked commitment would read as one of ours, and go unpunished.
func TestAPeerCannotUseOurKeys(t *testing.T) {
	// A first run of the same world shows which key of its pool b will draw.
	w, a, b := strangers(t)
	x := w.Connect(a, b)
	orderOpen(w, a, b, 0)
	w.Run()
	drawn := rig.Last[*lnwire.AcceptChannel](x.From(b)).PaymentBasepoint

	w, a, b = strangers(t)
	x = w.Connect(a, b)
	rig.Edit(x.From(a), func(m *lnwire.OpenChannel) { m.PaymentBasepoint = drawn })
	orderOpen(w, a, b, 0)
	w.Run()
	x.From(b).Said("error")

	for _, mirror := range []func(theirs, ours *lnwire.ChannelKeys){
		func(theirs, ours *lnwire.ChannelKeys) { theirs.PaymentBasepoint = ours.PaymentBasepoint },
		func(theirs, ours *lnwire.ChannelKeys) {
			theirs.RevocationBasepoint, theirs.DelayedBasepoint, theirs.FirstPoint = ours.RevocationBasepoint, ours.DelayedBasepoint, ours.FirstPoint
		},
	} {
		w, a, b = strangers(t)
		x = w.Connect(a, b)
		var ours lnwire.ChannelKeys
		rig.Edit(x.From(a), func(m *lnwire.OpenChannel) { ours = m.ChannelKeys })
		rig.Edit(x.From(b), func(m *lnwire.AcceptChannel) { mirror(&m.ChannelKeys, &ours) })
		orderOpen(w, a, b, 0)
		w.Run()
		x.From(a).Said("open_channel error")
	}
}
