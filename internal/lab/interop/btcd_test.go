package interop

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// btcd is a hub and its phones, with btcd as their chain. A transaction gets into its blocks only
// through its mempool, so whatever is mined has passed its rules on standardness.
type btcd struct {
	*clitest.World
	hub    *clitest.Machine
	phones []*clitest.Machine
	// faucet is the change of the first block's coinbase, which holds left.
	faucet []wire.OutPoint
	left   int64
}

// btcdMiner is btcd as the World's Miner.
type btcdMiner struct{ *btcd }

func (b btcdMiner) Mine(blocks int) error {
	clitest.Ask[any](b.World, "generate", blocks)
	return nil
}

func (b btcdMiner) Fund(outputs ...*wire.TxOut) error {
	tx := chaintest.Spend(b.faucet, b.left)
	for _, out := range outputs {
		tx.AddTxOut(out)
		tx.TxOut[0].Value -= out.Value
	}
	tx.TxOut[0].Value -= usualRate * vsize(tx)
	b.faucet, b.left = chaintest.Out(tx, 0), tx.TxOut[0].Value
	clitest.Ask[any](b.World, "sendrawtransaction", chain.Hex(chain.EncodeTx(tx)))
	return nil
}

func vsize(tx *wire.MsgTx) int64 { return int64(3*tx.SerializeSizeStripped()+tx.SerializeSize()+3) / 4 }

// bareBtcd has no nodes yet.
func bareBtcd(t *testing.T, fees string) *btcd {
	t.Parallel()
	server, b := chaintest.StartBtcd(t), &btcd{}
	server.Fees = fees
	b.World = clitest.NewWorldOn(t, server, btcdMiner{b})
	b.Mine(101)
	coinbase := b.block(1).Transactions[0]
	b.faucet, b.left = chaintest.Out(coinbase, 0), coinbase.TxOut[0].Value
	return b
}

func onBtcd(t *testing.T, fees string, phones int) *btcd {
	b := bareBtcd(t, fees)
	b.hub = b.InitNode("hub", 1, "--hub", "--listen", clitest.FreeAddrs(1), "--shards", fmt.Sprint(shards), "--settle-every", "never")[0]
	for i := range phones {
		b.phones = append(b.phones, b.InitNode(fmt.Sprint("phone", i), 1)[0])
	}
	clitest.Start(append(b.phones, b.hub)...)
	b.hub.Fund(4e8, 5e6, 5e6, 5e6, 5e6, 5e6)
	for _, p := range b.phones {
		p.Fund(slices.Repeat([]int64{500_000}, coinsEach)...)
		b.connect(p)
	}
	b.confirm()
	require.InDelta(t, usualRate, 1e5*clitest.Ask[float64](b.World, "estimatefee", 6), 0.5, "the faucet has moved the market")
	return b
}

const (
	// usualRate, in sat/vB, is what a node assumes until btcd has an estimate. btcd makes its first from the
	// faucet's transactions, so they pay the same. Otherwise every fee would depend on when a node had asked.
	usualRate = 10
	coinsEach = 5
	// Each channel begins with half of this on either side.
	capacity = 1_000_000
)

func (b *btcd) block(height int32) *wire.MsgBlock {
	raw, block := clitest.Ask[chain.Hex](b.World, "getblock", clitest.Ask[string](b.World, "getblockhash", height), 0), &wire.MsgBlock{}
	require.NoError(b, block.Deserialize(bytes.NewReader(raw)))
	return block
}

func (b *btcd) connect(phone *clitest.Machine) {
	phone.Text("connect", b.hub.ID+"@"+clitest.Answer[pb.GetInfoResponse](b.hub, "info").Addresses[0])
}

func (b *btcd) confirm() { b.Mine(3, append(b.phones, b.hub)...) }

func channelsOf(m *clitest.Machine) []*pb.Channel {
	return clitest.Answer[pb.ListChannelsResponse](m, "channels").Channels
}

// open gives every phone that many channels, in one transaction.
func (b *btcd) open(each int) {
	args := []string{"open", "--push", sat(capacity / 2), "--fee-limit", sat(capacity)}
	for _, p := range b.phones {
		args = append(args, slices.Repeat([]string{p.ID, sat(capacity)}, each)...)
	}
	b.Broadcast(clitest.Answer[pb.OpenChannelsResponse](b.hub, args...).Txid)
	b.confirm()
	b.rest()
}

func (b *btcd) rest() {
	b.Helper()
	for _, m := range append(b.phones, b.hub) {
		b.Until(m.Dir+" is at rest", func() bool {
			return !slices.ContainsFunc(channelsOf(m), func(c *pb.Channel) bool { return !clitest.AtRest(c) })
		})
	}
}

func (b *btcd) requireMined(txid string) {
	b.Helper()
	require.Positive(b, clitest.Ask[struct{ Confirmations int }](b.World, "getrawtransaction", txid, 1).Confirmations)
}

func TestBtcdSettlement(t *testing.T) {
	const phones, each = 6, 50
	b := onBtcd(t, "estimatefee", phones)
	b.open(each)
	for _, p := range b.phones {
		var asked []func() clitest.Result
		for i, c := range channelsOf(p) {
			asked = append(asked, p.Background("splice", map[bool]string{true: "in", false: "out"}[i < coinsEach], c.Alias, "100000sat"))
		}
		for _, wait := range asked {
			r := wait()
			require.Zero(t, r.Status, r.Stderr)
		}
	}
	b.Until("all are waiting", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](b.hub, "settlement", "list").Waiting == phones*each
	})
	begun := clitest.Answer[pb.RunSettlementResponse](b.hub, "settlement", "run", "--sat-per-vbyte", "5").Settlements
	require.Len(t, begun, 1)
	id := fmt.Sprint(begun[0].SettlementId)
	var s *pb.Settlement
	await := func(what string, done func() bool) {
		b.Until(what, func() bool {
			s = clitest.Answer[pb.GetSettlementResponse](b.hub, "settlement", "show", id).Settlement
			return done()
		})
	}

	for i, rate := range []string{"", "10"} {
		if rate != "" {
			b.hub.Text("settlement", "bump", id, "--sat-per-vbyte", rate)
		}
		await("a transaction is released", func() bool { return len(s.Transactions) > i })
		require.EqualValues(t, phones*each, s.Transactions[i].Members, s.Members)
		require.Equal(t, s.Transactions[i].FeeSat, b.Broadcast(s.Transactions[i].Txid))
	}
	require.NotContains(t, b.Mempool(), s.Transactions[0].Txid)
	b.hub.Text("settlement", "bump", id, "--sat-per-vbyte", "20", "--child")
	await("it has a child", func() bool { return s.Transactions[1].ChildTxid != "" })
	winner := s.Transactions[1]
	require.Equal(t, winner.ChildFeeSat, b.Broadcast(winner.ChildTxid))

	b.confirm()
	b.requireMined(winner.ChildTxid)
	await("it is locked", func() bool { return s.Status == pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED })
	b.rest()
	for _, c := range channelsOf(b.hub) {
		require.Equal(t, winner.Txid, txidOf(c.FundingOutpoint))
	}
}

func TestBtcdSpliceAndClose(t *testing.T) {
	b := onBtcd(t, "estimatefee", 1)
	b.open(1)
	phone := b.phones[0]
	id := channelsOf(phone)[0].ChannelId
	phone.Text("splice", "in", id, "200000sat", "--mode", "now", "--sat-per-vbyte", "2")
	b.Broadcast(phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
	bumped := clitest.Answer[pb.BumpSpliceResponse](phone, "splice", "bump", id, "--sat-per-vbyte", "6").Channel
	txid := txidOf(bumped.Candidates[1].FundingOutpoint)
	fees := b.Broadcast(txid)
	b.confirm()
	require.Equal(t, txid, phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED).Txid)

	phone.Text("close", id)
	b.Until("the close is signed", func() bool { return phone.Channel(id).ClosingTxid != "" })
	b.Broadcast(phone.Channel(id).ClosingTxid)
	b.confirm()
	b.awaitClosed(id, phone, b.hub)
	sent := clitest.Answer[pb.WithdrawResponse](phone, "withdraw", b.hub.Text("address"), "900000sat")
	fees += b.Broadcast(sent.Txid)
	b.confirm()
	require.Equal(t, coinsEach*500_000+capacity/2-900_000-fees, walletOf(phone))
}

// awaitClosed mines until every output of a channel is swept.
func (b *btcd) awaitClosed(id string, ends ...*clitest.Machine) {
	b.Helper()
	for _, m := range ends {
		// The bound is in blocks, since the time that they take is btcd's.
		for mined := 0; m.Channel(id).Status != pb.ChannelStatus_CHANNEL_STATUS_CLOSED; {
			require.Less(b, mined, 3000, "%s has not closed the channel", m.Dir)
			step := 25
			if mined > 800 { // long after every HTLC's expiry, only a hub's wait of 2,016 blocks is left
				step = 100
			}
			b.Mine(step, ends...)
			mined += step
			b.awaitShards(m)
			time.Sleep(50 * time.Millisecond) // for its claims to reach the mempool
		}
	}
}

// awaitShards waits until all of a node's groups have read the tip. Mine waits only for the wallet, and a shard publishes nothing while it is behind.
func (b *btcd) awaitShards(m *clitest.Machine) {
	settings, err := config.Dir(m.Dir).Config()
	require.NoError(b, err)
	b.Until(m.Dir+" has read the tip", func() bool {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+settings.API.Listen+"/metrics", nil)
		require.NoError(b, err)
		request.Header.Set("Authorization", "Bearer "+m.Read("token"))
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		return bytes.Contains(metrics, []byte("\nspliced_blocks_behind 0\n"))
	})
}

// hold has a payment held, and returns its preimage.
func (b *btcd) hold(from, to *clitest.Machine, amount int64) (preimage string) {
	secret := ln.Preimage{byte(amount / 10_000), byte(amount % 10_000 / 100)}
	hash := secret.Hash().String()
	from.Background("pay", clitest.Answer[pb.CreateInvoiceResponse](to, "invoice", "hold", hash, sat(amount)).Invoice.Text)
	b.Until("the payment is held", func() bool { return strings.Contains(to.Text("invoice", "show", hash), "held") })
	return fmt.Sprintf("%x", secret[:])
}

func (b *btcd) disconnect(phone *clitest.Machine, id string) {
	phone.Text("disconnect", b.hub.ID)
	b.Until("the phone is offline", func() bool { return !b.hub.Channel(id).Online })
}

func (b *btcd) minedSince(height int32) (txs []*wire.MsgTx) {
	for tip := b.Height(); height < tip; height++ {
		txs = append(txs, b.block(height + 1).Transactions[1:]...)
	}
	return txs
}

func (b *btcd) unmined() (txs []*wire.MsgTx) {
	for _, txid := range b.Mempool() {
		txs = append(txs, b.Tx(txid))
	}
	return txs
}

// spends names the ways in which transactions spend the outputs of BOLT 3.
func spends(txs []*wire.MsgTx) []string {
	seen := map[string]bool{}
	for _, tx := range txs {
		for _, in := range tx.TxIn {
			seen[spendKind(in.Witness)] = true
		}
	}
	delete(seen, "")
	return slices.Collect(maps.Keys(seen))
}

func spendKind(w wire.TxWitness) string {
	if len(w) < 2 {
		return ""
	}
	switch script, branch := w[len(w)-1], len(w[len(w)-2]); {
	case len(script) == 40:
		return "anchor"
	case len(script) == 37:
		return "to_remote"
	case script[0] == txscript.OP_IF:
		return map[int]string{0: "to_local", 1: "penalty of to_local"}[branch]
	case branch == 32 && len(w) == 3 && bytes.Contains(script, []byte{txscript.OP_CHECKLOCKTIMEVERIFY, 2, bolt3.ClaimWindow, 0}):
		return "bonded claim"
	case len(w) == 5:
		return map[int]string{0: "HTLC-timeout", 32: "HTLC-success"}[branch]
	case script[0] == txscript.OP_DUP:
		return map[int]string{0: "HTLC by expiry", 32: "HTLC by preimage", 33: "penalty of an HTLC"}[branch]
	}
	return ""
}

func TestBtcdForceClose(t *testing.T) {
	// The market is above what a commitment pays, so it needs a child.
	b := onBtcd(t, "12", 1)
	phone := b.phones[0]
	// Without a reserve of its own, the phone would have the commitment kept above the market.
	phone.Kill()
	phone.Edit("spliced.toml", "anchor_reserve_sat = 0", "anchor_reserve_sat = 80000")
	clitest.Start(phone)
	b.connect(phone)
	b.open(1)
	id := channelsOf(phone)[0].ChannelId
	toPhone, toHub := b.hold(b.hub, phone, 50_000), b.hold(phone, b.hub, 100_000)
	b.hold(b.hub, phone, 70_000)
	b.hold(phone, b.hub, 130_000)
	b.disconnect(phone, id)
	phone.Text("invoice", "settle", toPhone)
	b.hub.Text("invoice", "settle", toHub)
	hubHad, phoneHad, height := walletOf(b.hub), walletOf(phone), b.Height()

	b.hub.Text("close", id, "--force")
	b.Until("the commitment and its child are published", func() bool { return len(b.Mempool()) == 2 })
	b.Mine(1, b.hub, phone)
	b.Until("both preimages are published", func() bool {
		kinds := spends(b.unmined())
		return slices.Contains(kinds, "HTLC-success") && slices.Contains(kinds, "HTLC by preimage")
	})
	b.awaitClosed(id, phone, b.hub)
	require.ElementsMatch(t, []string{"anchor", "to_local", "to_remote", "HTLC-success", "HTLC-timeout", "HTLC by preimage", "HTLC by expiry"}, spends(b.minedSince(0)))
	hubGot, phoneGot, fees := walletOf(b.hub)-hubHad, walletOf(phone)-phoneHad, b.feesSince(height)
	require.Equal(t, capacity-int64(bolt3.AnchorAmount), hubGot+phoneGot+fees, "only the phone's anchor is left")
	require.Less(t, fees, int64(50_000), "so a lost HTLC cannot pass for fees")
	require.Less(t, hubGot, int64(capacity/2+50_000))
	require.Less(t, phoneGot, int64(capacity/2-50_000))
}

func TestBtcdForceCloseWithNoCoin(t *testing.T) {
	b := onBtcd(t, "12", 0)
	phone := b.InitNode("phone", 1)[0]
	b.phones = append(b.phones, phone)
	clitest.Start(phone)
	b.connect(phone)
	b.open(1)
	id := channelsOf(phone)[0].ChannelId
	toPhone := b.hold(b.hub, phone, 50_000)
	b.hold(phone, b.hub, 130_000)
	b.disconnect(phone, id)
	b.hub.Kill()
	phone.Text("invoice", "settle", toPhone)
	height := b.Height()

	phone.Text("close", id, "--force")
	b.Until("the commitment is published", func() bool { return len(b.Mempool()) > 0 })
	b.Mine(1, phone)
	b.Until("the preimage is published", func() bool {
		return slices.Contains(spends(append(b.unmined(), b.minedSince(height)...)), "HTLC-success")
	})
	b.awaitClosed(id, phone)
	mined := b.minedSince(height)
	require.ElementsMatch(t, []string{"to_local", "HTLC-success", "HTLC-timeout"}, spends(mined))
	claims := b.feesSince(height) - b.Fee(mined[0]) // The hub opened, so it pays for the commitment.
	require.Equal(t, capacity/2+50_000-claims, walletOf(phone))
}

func (b *btcd) feesSince(height int32) (fees int64) {
	for _, tx := range b.minedSince(height) {
		fees += b.Fee(tx)
	}
	return fees
}

func TestBtcdPenalty(t *testing.T) {
	require.InDelta(t, capacity, punish(onBtcd(t, "estimatefee", 1), usualRate), chainCosts)
}

func TestBtcdPenaltyInADearMarket(t *testing.T) {
	require.Less(t, punish(onBtcd(t, "200", 1), 200), int64(capacity-chainCosts))
}

// punish has the phone publish a revoked commitment, and returns what the hub gains. That must be all of the
// channel but the anchors and the miners' fees, with each penalty at the market's rate. Its own balance has no deadline,
// and pays that only up to patientRate.
func punish(b *btcd, market float64) (gain int64) {
	b.open(1)
	return punishOpen(b, market, func() {})
}

// punishOpen is punish for a channel that is open. settle ends the payments that it holds already.
func punishOpen(b *btcd, market float64, settle func()) (gain int64) {
	const patientRate = 50
	phone := b.phones[0]
	id := channelsOf(phone)[0].ChannelId
	preimage := b.hold(phone, b.hub, 100_000)
	b.disconnect(phone, id)
	phone.Kill()
	data, backup := filepath.Join(phone.Dir, "data"), filepath.Join(b.Root, "backup")
	require.NoError(b, os.Rename(data, backup))
	require.NoError(b, os.CopyFS(data, os.DirFS(backup)))
	clitest.Start(phone)
	b.connect(phone)
	b.hub.Text("invoice", "settle", preimage)
	settle()
	b.rest()
	phone.Kill()
	had, height := walletOf(b.hub), b.Height()

	require.NoError(b, os.RemoveAll(data))
	require.NoError(b, os.Rename(backup, data))
	clitest.Start(phone)
	phone.Text("close", id, "--force", "--accept-risk")
	b.Until("the revoked commitment is published", func() bool { return len(b.Mempool()) > 0 || b.hub.Channel(id).ClosingTxid != "" })
	phone.Kill()
	b.Mine(1, b.hub)
	b.Until("the penalty is published", func() bool {
		return slices.Contains(spends(append(b.unmined(), b.minedSince(height)...)), "penalty of to_local")
	})
	b.awaitClosed(id, b.hub)
	closed, mined := b.hub.Channel(id), b.minedSince(height)
	require.Contains(b, closed.CloseReason, "revoked")
	require.Subset(b, spends(mined), []string{"penalty of to_local", "to_remote"})

	gain = walletOf(b.hub) - had
	left := capacity - 2*int64(bolt3.AnchorAmount) - b.Fee(b.Tx(closed.ClosingTxid))
	for _, tx := range mined {
		if kind := spendKind(tx.TxIn[0].Witness); kind == "to_remote" || strings.HasPrefix(kind, "penalty") {
			want := market
			if kind == "to_remote" {
				want = min(market, patientRate)
			}
			require.InEpsilon(b, want, float64(b.Fee(tx))/float64(vsize(tx)), 0.05, kind)
			left -= b.Fee(tx)
		}
	}
	require.Equal(b, left, gain)
	return gain
}
