package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// What the stored nodes had done when they were killed. Amounts are in satoshis.
const (
	storedDir      = "testdata/stored"
	storedCapacity = 1_000_000
	storedPush     = 400_000
	storedPaid     = 30_000 // by the phone, to the hub
	storedHeld     = 20_000 // by the hub, to a hold invoice of the phone's
	storedSplice   = 250_000
	heldPreimage   = "0707070707070707070707070707070707070707070707070707070707070707"
)

// TestStoredFormats carries on from the oldest directories that this code must open.
func TestStoredFormats(t *testing.T) {
	t.Parallel()
	w := newStoredWorld(t)
	restoreStored(w.World, storedDir, w.machines())
	hub, phone := w.hub[0], w.phone
	clitest.Start(w.machines()...)

	// The mempool was not kept, so the hub must broadcast what it stored.
	splices := clitest.Answer[pb.ListSplicesResponse](phone, "splice", "list").Splices
	require.Len(t, splices, 1)
	splice := splices[0]
	require.Equal(t, pb.SpliceStatus_SPLICE_STATUS_PENDING, splice.Status)
	w.Broadcast(splice.Txid)
	local := int64(storedPush - storedPaid)
	id := clitest.Answer[pb.ListChannelsResponse](phone, "channels").Channels[0].ChannelId
	for m, balance := range map[*clitest.Machine]int64{phone: local, hub: storedCapacity - local - storedHeld} {
		c := m.Channel(id)
		require.Equal(t, []int64{storedCapacity, 1000 * balance, 1}, []int64{c.CapacitySat, c.LocalMsat, int64(len(c.Candidates))}, m.Dir)
	}
	require.Equal(t, splice.Txid, w.spliceIn(id).Txid, "its key makes no second request")

	// Both of these sign on the stored candidate, and revoke against the stored secrets.
	w.connect()
	phone.Text("invoice", "settle", heldPreimage)
	w.Until("the held payment has ended", func() bool {
		return clitest.Answer[pb.GetPaymentResponse](hub, "payment", hashOf(heldPreimage)).Payment.Preimage == heldPreimage
	})
	w.pay(phone, hub, storedPaid)

	w.Mine(chain.FinalDepth, hub, phone)
	require.Equal(t, splice.Txid, phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED).Txid)
	w.Until("the settlement is locked", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](hub, "settlement", "list").Settlements[0].Status == pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED
	})
	w.atRest(id)
	w.pay(hub, phone, storedPaid)
	w.atRest(id)
	local += storedHeld + storedSplice
	for m, balance := range map[*clitest.Machine]int64{phone: local, hub: storedCapacity + storedSplice - local} {
		c := m.Channel(id)
		require.Equal(t, []int64{storedCapacity + storedSplice, 1000 * balance}, []int64{c.CapacitySat, c.LocalMsat}, m.Dir)
		require.Contains(t, c.FundingOutpoint, splice.Txid)
	}
	require.Equal(t, storedCapacity-storedSplice-splice.FeeSat, clitest.Answer[pb.GetBalanceResponse](phone, "balance").Wallet.SpendableSat)
	for _, m := range w.machines() {
		m.Stop(syscall.SIGTERM)
	}
}

// storedWorld is a hub of three machines and a phone.
type storedWorld struct {
	*clitest.World
	hub   []*clitest.Machine
	phone *clitest.Machine
}

func newStoredWorld(t *testing.T) *storedWorld {
	w := &storedWorld{World: newTimelessWorld(t)}
	w.hub = w.InitNode("hub", 3, "--hub", "--shards", "2", "--settle-every", "never", "--listen", clitest.FreeAddrs(3))
	w.phone = w.InitNode("phone", 1)[0]
	return w
}

func (w *storedWorld) machines() []*clitest.Machine {
	return append([]*clitest.Machine{w.phone}, w.hub...)
}

func (w *storedWorld) connect() {
	info := clitest.Answer[pb.GetInfoResponse](w.hub[0], "info")
	w.phone.Text("connect", info.NodeId+"@"+strings.Join(info.Addresses, ","))
}

func (w *storedWorld) atRest(id string) {
	w.Until("the channel is at rest", func() bool { return clitest.AtRest(w.phone.Channel(id)) && clitest.AtRest(w.hub[0].Channel(id)) })
}

// pay allows for a change of the hub's leaders, which can come at any time after a start.
func (w *storedWorld) pay(from, to *clitest.Machine, amount int64) {
	invoice := clitest.Answer[pb.CreateInvoiceResponse](to, "invoice", "create", fmt.Sprint(amount, "sat")).Invoice
	w.Until("the invoice is paid", func() bool {
		r := from.Try("pay", invoice.Text, "--key", invoice.PaymentHash)
		require.Contains(w, []int{0, 75}, r.Status, r.Stderr)
		return r.Status == 0
	})
}

func (w *storedWorld) spliceIn(id string) *pb.Splice {
	return clitest.Answer[pb.SpliceInResponse](w.phone, "splice", "in", id, fmt.Sprint(storedSplice, "sat"), "--key", "stored").Splice
}
