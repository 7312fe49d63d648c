package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const firstAmount, openingFee ln.Msat = 50_000_000, 2_000_000

// newcomer returns a phone that has had its first payment. The funding of a mute hub reaches no mempool.
func newcomer(t *testing.T, mute bool) (*harbor, *rig.Node) {
	h := &harbor{}
	h.World, h.hub, h.phones = rig.Star(t, 1, 1, rig.Options{Shards: 3, Sell: &lsps.Terms{MinFee: openingFee, MaxPayment: 10 * firstAmount, MaxUnpaid: 3}})
	h.hub.Mute = mute
	phone, preimage := h.Node("newcomer", rig.Options{}), ln.Preimage{1}
	h.Connect(phone, h.hub)
	ordering := phone.Groups[1].Call(&op.OrderChannel{Peer: h.hub.ID, Amount: firstAmount, FeeLimit: openingFee})
	h.Run()
	hint := rig.Answer[op.ChannelOrder](h.World, ordering).Hint
	rig.Ask[op.Invoice](phone, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Amount: firstAmount, Seller: &h.hub.ID, OpeningFee: openingFee})
	h.phones[0].Call(&op.Pay{Key: h.Key(), Payee: phone.ID, Hash: preimage.Hash(), Amount: firstAmount, Hints: [][]ln.Hop{{hint}}})
	h.Advance(3 * time.Second)
	return h, phone
}

func TestABuyersExportShowsItsSaleAndTheOpeningFee(t *testing.T) {
	h, phone := newcomer(t, false)
	want := ledger.Sums{Channels: firstAmount - openingFee, Amount: firstAmount, Fee: openingFee}
	require.Equal(t, want, h.export(phone).by[ledger.Receipt])
}

func TestWhatAHubSellsReconcilesAtEveryBlock(t *testing.T) {
	h, phone := newcomer(t, false)
	require.Equal(t, openingFee, h.export(h.hub).by[ledger.OpeningFee].Amount)
	require.Equal(t, firstAmount-openingFee, h.export(phone).Channels)

	h.phones = append(h.phones, h.Ends(phone, h.hub, phone.Channels()[0].Funding))
	h.mine(3)
	rig.Ask[op.Splice](phone, &op.RequestSplice{Key: h.Key(), Channel: h.phones[1].Alias, Amount: -openingFee.Sat(), Inbound: 100_000})
	h.Run()
	h.hub.Call(&op.Settle{Key: h.Key()})
	h.Advance(3 * time.Second)
	h.mine(4)
	require.Equal(t, openingFee, h.export(h.hub).by[ledger.Splice].Amount)
	require.Equal(t, -openingFee, h.export(phone).by[ledger.Splice].Amount)
	require.Equal(t, openingFee, h.export(h.hub).statement().CapacitySales)
	require.Equal(t, 2*openingFee, h.export(phone).statement().LightningFees)
}

func TestAChannelInUseWhoseFundingIsDoubleSpentEndsAtBothEnds(t *testing.T) {
	h, phone := newcomer(t, true)
	end := h.Ends(phone, h.hub, phone.Channels()[0].Funding)
	funding := h.hub.Broadcast[len(h.hub.Broadcast)-1]
	end.Wire.From(phone).Hold()
	toPhone, fromPhone := h.phones[0].Pay(end, 5_000_000), end.Pay(h.phones[0], 1_000_000)
	h.Advance(time.Second)

	h.doubleSpend(funding.TxIn[0])
	h.hub.Mute = false
	h.Mine(2)
	require.Equal(t, op.ChannelOpen, end.Far.View().Status, "while a reorg could save it")
	h.Mine(1)
	h.Advance(time.Second)

	atHub := end.Far.View()
	require.Equal(t, op.ChannelClosed, atHub.Status)
	require.Equal(t, firstAmount-openingFee, atHub.Remote, "what the hub owes")
	require.Contains(t, atHub.CloseReason, "owed")
	require.NotNil(t, toPhone.Failure(), "its payer has the money back")
	require.Equal(t, firstAmount-openingFee, h.export(h.hub).by[ledger.Close].Amount)
	require.Equal(t, op.ChannelForceClosing, end.View().Status)
	require.Contains(t, end.View().CloseReason, "spent the funding's coins")

	h.Mine(2016)
	require.Equal(t, op.ChannelClosed, end.View().Status)
	require.Equal(t, op.OutcomeUnknown, fromPhone.Failure().Code)
	require.Equal(t, openingFee-firstAmount, h.export(phone).by[ledger.Loss].Amount)
	require.Contains(t, end.View().Alarm, "have been lost")
	require.Zero(t, h.export(phone).by[ledger.Close], "no miner got any of it")
	require.Zero(t, h.export(phone).Channels)
}

func TestADebtOutlastsTheFirstConfirmationOfItsChannel(t *testing.T) {
	h, phone := newcomer(t, true)
	h.undoARepayment(phone)
}

func TestALoneHubTakesNoUndoneRepaymentForALostStates(t *testing.T) {
	h, phone := newcomer(t, true)
	h.hub.SetAlone(true)
	h.hub.Crash()
	h.Heal()
	h.undoARepayment(phone)
}

// undoARepayment has the hub repay a phone, and then again after a reorg.
func (h *harbor) undoARepayment(phone interface{ Channels() []op.Channel }) {
	t := h.T
	h.doubleSpend(h.hub.Broadcast[len(h.hub.Broadcast)-1].TxIn[0])
	h.hub.Mute = false
	h.Mine(3)
	h.Advance(time.Second)
	repayment := h.hub.Broadcast[len(h.hub.Broadcast)-1]
	rival := h.rivalOf(repayment.TxIn[0])
	h.Mine(1)
	h.Advance(time.Second)
	require.NoError(t, h.Chain.Reorg(h.Now(), 1, rival))
	for range 8 {
		h.Advance(40 * time.Second)
		h.Mine(1)
	}
	open := slices.DeleteFunc(phone.Channels(), func(c op.Channel) bool { return c.Status != op.ChannelOpen })
	require.Len(t, open, 1)
	require.Equal(t, firstAmount-openingFee, open[0].Local)
}

// doubleSpend takes an input of the hub's, as another wallet with its seed could.
func (h *harbor) doubleSpend(in *wire.TxIn) { require.NoError(h.T, h.Chain.Force(h.rivalOf(in))) }

func (h *harbor) rivalOf(in *wire.TxIn) *wire.MsgTx {
	at := in.PreviousOutPoint
	coin := wallet.Coin{OutPoint: at, Amount: h.Chain.Output(at).Amount, Key: curve.Point(in.Witness[1])}
	for n := uint32(0); curve.Public(h.hub.Ring.Wallet(coin.Path.Change, coin.Path.Index)) != coin.Key; n++ {
		coin.Path = wallet.Path{Change: n%2 == 1, Index: n / 2}
	}
	rival := chaintest.Spend([]wire.OutPoint{at}, int64(coin.Amount)/2)
	rival.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), h.hub.Ring, bolt3.NewHasher(rival), 0, coin)
	return rival
}
