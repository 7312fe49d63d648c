package books_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
)

func dropAll(lnwire.Message) []lnwire.Message { return nil }

// lastNote is what shows the hub's last note. With old it has the seal of 0.6.0, which names no peer.
func (a *arrival) lastNote(old bool) *lnwire.ArrivalAnswer {
	result := rig.Last[*lnwire.ArrivalResult](a.phone.Far.Out)
	n := *result.Note
	if old {
		var numbers []byte
		for _, number := range []uint64{uint64(n.Funding.Index), uint64(n.Height), n.Request, uint64(n.Amount)} {
			numbers = binary.BigEndian.AppendUint64(numbers, number)
		}
		n.Seal = a.hub.Ring.Secret("arrival/debt", a.phone.On.ID[:], result.Hash[:], n.Funding.Hash[:], numbers)
	}
	return &lnwire.ArrivalAnswer{ArrivalID: result.ArrivalID, Note: &n}
}

// showAs has a peer show a note in each of some blocks. Its own node hears of no channel that it lacks.
func (a *arrival) showAs(peer *rig.Node, note *lnwire.ArrivalAnswer, blocks int) {
	for range blocks {
		a.Heal()
		x := a.Connect(peer, a.hub)
		x.From(a.hub).Rewrite = dropAll
		x.From(peer).Inject(note)
		a.Advance(time.Minute)
		a.Mine(1)
	}
}

func (a *arrival) proposalsTo(peer *rig.Node) []*lnwire.OpenChannel {
	return rig.Sent[*lnwire.OpenChannel](a.Connect(peer, a.hub).From(a.hub))
}

func TestAHubIsNeverBothEndsOfAChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	before := len(a.hub.Channels())
	first, second := a.Node("first id", rig.Options{}), a.Node("second id", rig.Options{})
	x, y := a.Connect(first, a.hub), a.Connect(second, a.hub)
	a.Run()
	handBack := func(as *rig.Lane) func(lnwire.Message) []lnwire.Message {
		return func(m lnwire.Message) []lnwire.Message {
			if _, ok := m.(lnwire.ChannelMessage); ok {
				as.Inject(m)
			}
			return nil
		}
	}
	x.From(a.hub).Rewrite, y.From(a.hub).Rewrite = handBack(y.From(second)), handBack(x.From(first))
	call := a.hub.Call(&op.Open{Key: a.Key(), Channels: []op.NewChannel{{Peer: first.ID, Capacity: 200_000}}})
	a.Advance(10 * time.Second)
	require.Contains(t, rig.Answer[op.Error](a.World, call).Message, "a basepoint is our own")
	require.Len(t, a.hub.Channels(), before)
}

func TestANoteIsNoNewsToTheOtherEndOfAChannelThatAHubHasWithItself(t *testing.T) {
	for _, old := range []bool{false, true} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		twin := a.Open(a.hub, 200_000, 0, a.Node("second id", rig.Options{}))[0]
		a.collect()
		note, id := a.lastNote(old), a.phone.On.ID
		a.phone.Stop()
		a.hub.Tamper(func(c *channel.Channel) { // as 0.6.0 could leave it
			if c.Alias == twin.Alias {
				c.ID, c.Remote.Payment = id, curve.Public(a.hub.Ring.Payment(ln.NodeID{}, 1))
			}
		})
		x := a.Connect(twin.Far.Node, a.hub)
		x.From(twin.Far.Node).Slip(note)
		twin.Far.Stop()
		a.Run()
		require.False(t, rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted)
		require.Equal(t, op.ChannelOpen, twin.View().Status)
		require.Contains(t, twin.View().Alarm, "both ends")
	}
}

func TestARestoredHubPaysANoteToNoStrangerThatHasNamedItsFunding(t *testing.T) {
	for _, old := range []bool{false, true} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		stranger := a.Node("stranger", rig.Options{})
		a.NameFunding(stranger, a.hub, a.phone.View().Funding)
		backup := a.hub.Backup()
		a.collect()
		note := a.lastNote(old)
		rig.Edit(a.phone.Out, func(m *lnwire.ArrivalAnswer) { m.Note = note.Note })
		a.hub.RollBack(backup)
		a.hub.Recover()
		a.showAs(stranger, note, 12)
		require.Empty(t, a.proposalsTo(stranger))
		require.Equal(t, pushed, a.delivered())
	}
}

func TestARestoredHubPaysANoteThatWasSealedByTheLastRelease(t *testing.T) {
	for _, blocksAway := range []int{0, 2300} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		backup := a.hub.Backup()
		a.collect()
		note := a.lastNote(true)
		a.phone.Wire.Cut()
		a.hub.RollBack(backup)
		a.hub.Recover()
		a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
		a.Run()
		a.Mine(4 + blocksAway)
		for range 8 {
			a.Heal()
			rig.Edit(a.phone.Out, func(m *lnwire.ArrivalAnswer) { m.Note = note.Note })
			a.Advance(time.Minute)
			a.Mine(1)
		}
		require.Equal(t, pushed, a.delivered())
	}
}

func TestASealNamesItsPeerOnceTheUpgradeIsFinal(t *testing.T) {
	rig.InOwnProcess(t, func() {
		for _, active := range []format.Number{format.Oldest, format.Newest} {
			format.Activate(active)
			a := newArrival(t, rig.Options{}, rig.Options{})
			a.collect()
			require.Equal(t, active == format.Oldest, a.lastNote(false).Note.Seal == a.lastNote(true).Note.Seal)
		}
	})
}

func TestAWithdrawalIsNoCloseOfAChannelThatNamesItsCoin(t *testing.T) {
	for _, restart := range []bool{false, true} {
		h := &harbor{World: rig.New(t, 1)}
		h.hub = h.Node("hub", rig.Options{Hub: true, Alone: true})
		h.Fund([]*rig.Node{h.hub}, rig.Coin)
		h.NameFunding(h.Node("stranger", rig.Options{}), h.hub, h.hub.Wallet().Coins[0].OutPoint).Cut()
		if !restart {
			h.hub.Call(&op.Close{Channel: h.hub.Channels()[0].Alias, Force: true})
		}
		rig.Ask[op.Withdrawn](h.hub, &op.Withdraw{Key: h.Key(), Script: chaintest.Anyone, Amount: 100_000})
		if restart {
			h.hub.Crash()
		}
		h.Run()
		h.Mine(4)
		x := h.export(h.hub)
		require.Equal(t, ln.Msat(-100_000_000), x.by[ledger.Withdrawal].Amount)
		require.Zero(t, x.Channels)
		require.Zero(t, h.hub.Channels()[0].ClosingTx)
	}
}

// paidOnAFalseFunding returns a wallet whose first payment has come over a channel on a coin of the hub's, and a spend of that coin.
func paidOnAFalseFunding(t *testing.T) (a *arrival, status func() op.InvoiceStatus, wallet *rig.Node, spend *wire.MsgTx) {
	a = newArrival(t, rig.Options{}, rig.Options{})
	coin, err := a.Chain.Fund(wire.NewTxOut(50_000, chaintest.Anyone))
	require.NoError(t, err)
	a.Mine(1)
	wallet, _ = a.newcomer()
	a.hub.Mute = true
	a.payByPolicy(wallet, firstAmount)
	a.hub.Stop()
	wallet.Tamper(func(c *channel.Channel) { c.Funding.OutPoint = coin[0] })
	status = func() op.InvoiceStatus { return rig.Ask[op.Invoice](wallet, &op.GetInvoice{Hash: a.pay.Hash}).Status }
	require.Equal(t, op.InvoicePaid, status())
	return a, status, wallet, chaintest.Spend(coin, 40_000)
}

func TestASpendOfAFalseFundingShowsTheTheftOfAFirstPayment(t *testing.T) {
	for _, asCommitment := range []bool{false, true} {
		a, status, wallet, spend := paidOnAFalseFunding(t)
		if asCommitment {
			spend.TxIn[0].Sequence, spend.LockTime = 0x80123456, 0x20123456
		}
		require.NoError(t, a.Chain.Force(spend))
		a.Mine(1)
		wallet.Crash()
		a.Mine(3)
		require.Equal(t, op.InvoiceUnknown, status())
		require.Contains(t, wallet.Channels()[0].Alarm, "have been lost")
		require.Zero(t, wallet.Channels()[0].ClosingTx)
		require.Equal(t, openingFee-firstAmount, a.export(wallet).by[ledger.Loss].Amount)
	}
}

func TestAForgedCloseThatTheLastReleaseBelievedIsTakenBack(t *testing.T) {
	t.Parallel()
	a, status, wallet, spend := paidOnAFalseFunding(t)
	wallet.Tamper(func(c *channel.Channel) { c.Opener = true }) // so that it believes the spend too
	spend.TxIn[0].Sequence = wire.MaxTxInSequenceNum
	require.NoError(t, a.Chain.Force(spend))
	a.Mine(12)
	require.Equal(t, op.ChannelClosed, wallet.Channels()[0].Status)
	wallet.Tamper(func(c *channel.Channel) { c.Opener = false })
	a.Mine(1)
	require.Contains(t, wallet.Channels()[0].Alarm, "has not been mined")
	require.Zero(t, wallet.Channels()[0].ClosingTx)
	a.Mine(2016)
	require.Equal(t, op.InvoiceUnknown, status())
	require.Equal(t, openingFee-firstAmount, a.export(wallet).by[ledger.Loss].Amount)
}
