package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain/chaintest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// merchant is a node with a channel to a lone hub.
type merchant struct {
	*clitest.Machine
	hub     *clitest.Machine
	channel string
}

func newMerchant(t *testing.T, hubProgram string) *merchant {
	w := clitest.NewWorld(t)
	m := &merchant{Machine: w.InitNode("shop", 1)[0]}
	w.Release = hubProgram
	m.hub = w.InitNode("hub", 1, "--hub", "--shards", "1", "--settle-every", "never", "--listen", clitest.FreeAddrs(1))[0]
	clitest.Start(m.hub, m.Machine)
	info := clitest.Answer[pb.GetInfoResponse](m.hub, "info")
	m.Text("connect", info.NodeId+"@"+info.Addresses[0])
	m.Until("the shop is connected", func() bool { return clitest.Answer[pb.ListPeersResponse](m.Machine, "peers").Peers[0].Connected })
	m.hub.Fund(1_000_000, 1_000_000)
	m.Fund(600_000, 400_000)
	m.Mine(3, m.hub, m.Machine)
	m.awaitSpendable(1_000_000)
	opened := clitest.Answer[pb.OpenChannelsResponse](m.Machine, "open", m.hub.ID, "all")
	m.channel = opened.Channels[0]
	m.confirm(opened.Txid)
	m.Until("the channel is open", func() bool { return clitest.AtRest(m.Channel(m.channel)) })
	change := 1_000_000 - opened.FeeSat - m.Channel(m.channel).CapacitySat
	require.InDelta(t, 20_050, change, 50)
	require.Equal(t, 1000*(1_000_000-change), clitest.Answer[pb.ListAuditLogResponse](m.Machine, "audit").Records[0].CostMsat)
	m.awaitSpendable(change)
	return m
}

func (m *merchant) wallet() *pb.GetWalletResponse {
	return clitest.Answer[pb.GetWalletResponse](m.Machine, "wallet")
}

func (m *merchant) awaitSpendable(amount int64) {
	m.Until(fmt.Sprint("the wallet has ", amount), func() bool { return m.wallet().Balance.SpendableSat == amount })
}

func (m *merchant) confirm(txid string) {
	m.Broadcast(txid)
	m.Mine(3, m.hub, m.Machine)
}

// settle runs a settlement, and returns the requests that lock in it.
func (m *merchant) settle(requests int) (locked []*pb.Splice) {
	m.Until("a settlement has begun", func() bool {
		return len(clitest.Answer[pb.RunSettlementResponse](m.hub, "settlement", "run").Settlements) > 0
	})
	m.Until("it is in the mempool", func() bool { return len(m.Mempool()) > 0 })
	txid := m.Mempool()[0]
	m.confirm(txid)
	m.Until("its requests have locked", func() bool {
		locked = slices.DeleteFunc(clitest.Answer[pb.ListSplicesResponse](m.Machine, "splice", "list").Splices, func(s *pb.Splice) bool {
			return s.Txid != txid || s.Status != pb.SpliceStatus_SPLICE_STATUS_LOCKED
		})
		return len(locked) == requests
	})
	return locked
}

// payOut queues payouts to every type of address, and returns their outputs by key.
func (m *merchant) payOut(n int) map[string]*wire.TxOut {
	outputs := map[string]*wire.TxOut{}
	for i := range n {
		key, out := fmt.Sprint("supplier-", i), wire.NewTxOut(int64(10_000+i), chaintest.AnyAddress(i))
		_, addresses, _, err := txscript.ExtractPkScriptAddrs(out.PkScript, &chaincfg.RegressionNetParams)
		require.NoError(m, err)
		m.Text("splice", "out", m.channel, fmt.Sprint(out.Value, "sat"), addresses[0].EncodeAddress(), "--key", key)
		outputs[key] = out
	}
	return outputs
}

func (m *merchant) checkPaid(outputs map[string]*wire.TxOut, locked []*pb.Splice) {
	export := m.Text("export")
	for _, s := range locked {
		require.Contains(m, m.Tx(s.Txid).TxOut, outputs[s.IdempotencyKey])
		require.Regexp(m, fmt.Sprintf(`(?m),splice,.*,%d000,%d000,.*,%s(,|$)`, s.AmountSat, s.FeeSat, s.IdempotencyKey), export)
	}
}

func TestAMerchantsDepositsAndPayouts(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, "")
	require.Equal(t, "unsupported", m.hub.Refusal("address", "--swap-in").Code)

	rest := m.wallet().Balance.SpendableSat
	m.Text("splice", "in", m.channel, "all", "--key", "all")
	m.Text("splice", "in", m.channel, "all", "--key", "all")
	all := m.settle(1)[0]
	require.Equal(t, rest, all.AmountSat+all.FeeSat)
	require.Contains(t, m.Text("splice", "in", m.channel, "all", "--key", "all"), all.Txid)

	address := m.Text("address", "--swap-in")
	m.Send(address, 300_000)
	var w *pb.GetWalletResponse
	m.Until("the deposit shows", func() bool { w = m.wallet(); return len(w.Incoming) == 1 })
	require.Equal(t, []any{address, int64(300_000), int64(0)}, []any{w.Incoming[0].Address, w.Balance.IncomingSat, w.Balance.PendingSat})
	m.Mine(3, m.hub, m.Machine)
	joined := m.settle(1)[0]
	require.EqualValues(t, 280_000, joined.AmountSat+joined.FeeSat)
	m.awaitSpendable(20_000)

	outputs := m.payOut(11)
	m.Text("splice", "cancel", m.channel, "--splice-key", "supplier-3")
	delete(outputs, "supplier-3")
	m.checkPaid(outputs, m.settle(10))
}
