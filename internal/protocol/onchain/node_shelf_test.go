package onchain_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// bustle has the hub pay the payee many small invoices.
func (w *town) bustle(count int) {
	for range count / 25 {
		for range 25 {
			w.payee.Far.Pay(w.payee, 1000)
		}
		w.Advance(100 * time.Millisecond)
	}
}

// settledBehindThePayersBack has a forward settled while its payer is away.
func (w *town) settledBehindThePayersBack() *rig.Payment {
	p, _ := w.hold(stake)
	w.payer.Wire.Cut()
	p.Settle()
	w.Advance(time.Second)
	return p
}

// collectedFromALatePayer has the payer come back only after the payee has left again.
func (w *town) collectedFromALatePayer(p *rig.Payment) {
	w.payee.Wire.Cut()
	w.hub.Crash()
	w.payer.Wire.Connect()
	for range 8 {
		w.Mine(1)
		w.Advance(2 * time.Second)
	}
	require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestARestoredHubCollectsAForwardFromAmongAllItsPayeesReceipts(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]bool{"open": false, "closed by agreement": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old := w.hub.Backup()
			w.bustle(650)
			p := w.settledBehindThePayersBack()
			w.bustle(650)
			if closed {
				w.closeByAgreement()
				w.Mine(5)
			}
			w.hub.RollBack(old)
			w.hub.Recover()
			w.payee.Wire.Connect()
			w.Advance(5 * time.Second)
			w.collectedFromALatePayer(p)
		})
	}
}

func TestARestoredHubCollectsAForwardWhenOtherPeersHaveFilledItsList(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	others := w.crowd(21, 100_000, 0)
	old := w.hub.Backup()
	for _, e := range others {
		e.Far.Pay(e, 1000).Succeeds()
	}
	p := w.settledBehindThePayersBack()
	w.hub.RollBack(old)
	for i, e := range others {
		e.Wire.Connect()
		w.Run()
		e.Out.Inject(invented(e, 2400*i, 1200), invented(e, 2400*i+1200, 1200))
	}
	w.Advance(5 * time.Second)
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	require.NotEmpty(t, w.payee.Far.Shard().Keys(keyspace.ShelvedPayouts))
	w.collectedFromALatePayer(p)
}

func TestAPeerShelvesNoMoreReceiptsThanItsCommitmentsCanHaveCarried(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	w.paysPayee(10)
	w.hub.RollBack(old)
	w.Heal()
	for first := 0; first < 6000; first += 600 {
		m := invented(w.payee, first, 600)
		for _, h := range m.HTLCs {
			m.Received = append(m.Received, lnwire.HTLCTerms{ID: h.ID, Amount: ln.Sat(1).Msat(), Hash: h.Preimage.Hash()})
		}
		w.payee.Out.Inject(m)
		w.Advance(time.Second)
	}
	shelf := func() []string { return w.payee.Far.Shard().Keys(keyspace.ShelvedPayouts) }
	require.InDelta(t, 700, len(shelf()), 100, "the ids of four commitments, less those that the channel keeps")
	for range switchkit.MaxExpiry + 2 {
		w.Chain.Mine(w.Now())
	}
	w.Advance(5 * time.Second)
	require.Empty(t, shelf())
}

func TestARestoredHubCollectsAForwardWhosePayeeHasClosedAYoungerChannel(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		force, inCommitment bool
		blocks              int
	}{
		"agreed": {blocks: 8}, "agreed and unmined": {}, "forced and swept": {force: true, blocks: 8},
		"forced with the HTLC": {force: true, inCommitment: true, blocks: 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			old := w.hub.Backup()
			w.payee = w.anotherPayer("younger")
			p, _ := w.hold(stake)
			w.payer.Wire.Cut()
			if c.inCommitment {
				w.payee.Wire.Cut()
			}
			p.Settle()
			w.Advance(time.Second)
			w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: c.force})
			w.Run()
			w.Mine(c.blocks)
			w.hub.RollBack(old)
			w.hub.Recover()
			w.dialHub(w.payee)
			w.payee.Wire.Connect()
			w.Advance(5 * time.Second)
			w.collectedFromALatePayer(p)
		})
	}
}

func TestClosesThatSeekTheirPreimagesShareAStepsWork(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	others := w.crowd(20, 100_000, 0)
	old := w.hub.Backup()
	for _, e := range others {
		e.Far.Pay(e, 1000).Succeeds()
	}
	p := w.settledBehindThePayersBack()
	w.hub.RollBack(old)
	for i, e := range others {
		e.Wire.Connect()
		w.Run()
		e.Out.Inject(invented(e, 2400*i, 1200), invented(e, 2400*i+1200, 1200)) // with no amounts, so each may fit
	}
	w.Advance(5 * time.Second)
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	w.payer.Wire.Connect()
	w.Advance(time.Second)
	w.Mine(1)
	claimed := func() bool {
		return slices.ContainsFunc(w.hub.Broadcast, func(tx *wire.MsgTx) bool {
			return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return len(in.Witness) > 1 && bytes.Equal(in.Witness[1], p.Preimage[:]) })
		})
	}
	require.False(t, claimed(), "its preimage is the last of 48,001, which no one Step may try")
	w.Advance(time.Second)
	require.True(t, claimed())
	w.Mine(4)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestARestoredHubCollectsTheFirstPaymentOfAYoungerChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity, rig.Coin)
	w.payer = w.Open(phone, rig.Capacity, 0, w.hub)[0]
	p := w.settledBehindThePayersBack()
	w.hub.RollBack(old)
	w.hub.Recover()
	w.payee.Wire.Connect()
	w.Advance(5 * time.Second)
	w.collectedFromALatePayer(p)
}

func TestARestoredHubKeepsTheReceiptsOfYoungerChannelsThatShareAFunding(t *testing.T) {
	t.Parallel()
	for paid := range 2 {
		w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
		old, phone := w.hub.Backup(), w.Node("younger", rig.Options{})
		w.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
		ends := w.Open(w.hub, 8*stake, (4 * stake).Msat(), phone, phone)
		ends[1-paid].Pay(ends[1-paid].Far, 1000).Succeeds()
		w.payee = ends[paid].Far
		p := w.settledBehindThePayersBack()
		w.hub.RollBack(old)
		w.hub.Recover()
		w.payee.Wire.Connect()
		w.Advance(5 * time.Second)
		w.collectedFromALatePayer(p)
	}
}
