package phone_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

type towerEvent struct {
	Type string
	Data struct {
		Token, Key, Address string
		AmountSat           int64 `json:"amount_sat"`
	}
}

// warded is a wallet with a vault and no coin, which has had a channel before it got its tower.
type warded struct {
	*clitest.World
	*phone.Phone
	ctx          context.Context
	hub          *clitest.Machine
	tower, vault *keepertest.Service
	dir, channel string
	events       chan towerEvent
}

func newWarded(t *testing.T) *warded {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	t.Cleanup(cancel)
	w, door := &warded{World: clitest.NewWorld(t), ctx: ctx, events: make(chan towerEvent, 1000)}, clitest.FreeAddrs(1)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var e towerEvent
		if json.NewDecoder(r.Body).Decode(&e) == nil {
			w.events <- e
		}
	}))
	t.Cleanup(hook.Close)
	cookie := filepath.Join(w.Root, "cookie")
	require.NoError(t, os.WriteFile(cookie, []byte(w.Server.User+":"+w.Server.Password), 0o600))
	w.tower = keepertest.New(t, "tower", "--chain-url", w.Server.URL, "--chain-cookie", cookie, "--webhook", hook.URL).Start()
	w.vault = keepertest.New(t, "vault").Start()
	w.hub, w.dir = w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--settle-every", "never")[0], filepath.Join(w.Root, "phone")
	clitest.Start(w.hub)
	require.NoError(t, phone.Create(w.dir, phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password, Vault: w.vault.Address, VaultToken: w.vault.Token}))
	w.start()
	t.Cleanup(func() { _ = w.Close() })
	w.hub.Fund(10_000_000, 10_000_000)
	w.Mine(3, w.hub)
	info, err := w.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	w.Until("the phone has its hub", func() bool {
		_, err = w.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: w.hub.ID, Addresses: []string{door}, Wait: true})
		return err == nil
	})
	opened := clitest.Answer[pb.OpenChannelsResponse](w.hub, "open", info.NodeId, "0.01btc")
	w.Broadcast(opened.Txid)
	w.Mine(3, w.hub)
	w.channel = w.hub.Channel(opened.Channels[0]).ChannelId
	require.Equal(t, pb.GuardStatus_GUARD_STATUS_UNSPECIFIED, w.open().Guard)

	require.NoError(t, w.Close())
	require.NoError(t, phone.SetTower(w.dir, w.tower.Address, w.tower.Text("token", "user-17", "--budget-sat", "500000")))
	w.start()
	w.Until("the channel is guarded", func() bool { return w.open().Guard == pb.GuardStatus_GUARD_STATUS_GUARDED })
	return w
}

func (w *warded) start() {
	var err error
	w.Phone, err = phone.Start(w.ctx, w.dir, nil)
	require.NoError(w.T, err)
}

func (w *warded) open() *pb.Channel {
	c, err := w.WaitOpen(w.ctx, w.channel)
	require.NoError(w.T, err)
	return c
}

// Declining one would drop the tower that the restored rows name.
func TestARestoreOfAWalletsRowsOnMainnetNeedsNoTowerNamed(t *testing.T) {
	chain := phone.Chain{Network: phone.Mainnet, URL: "http://127.0.0.1:1", Vault: phone.None}
	phrase, dir := phone.Phrase{Words: strings.Repeat("abandon ", 23) + "art"}, t.TempDir()
	require.ErrorContains(t, phone.CreateWith(dir, chain, phrase), "tower.address")
	require.ErrorIs(t, phone.RestoreBackup(dir, chain, phrase, filepath.Join(dir, "absent")), fs.ErrNotExist)
	_, err := phone.ReadVault(t.Context(), chain, phrase)
	require.ErrorContains(t, err, "vault")
	require.NotContains(t, err.Error(), "tower")
}

func TestAPhoneCanLeaveWhileItsTowerIsDown(t *testing.T) {
	w := newWarded(t)
	w.tower.Stop()
	made, err := w.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{AmountMsat: 50_000_000})
	require.NoError(t, err)
	w.hub.Text("pay", made.Invoice.Text)
	require.NoError(t, w.Leave(w.ctx))
	require.Equal(t, pb.GuardStatus_GUARD_STATUS_AWAITS_TOWER, w.open().Guard)
	w.tower.Start()
	w.Until("the channel is guarded again", func() bool { return w.open().Guard == pb.GuardStatus_GUARD_STATUS_GUARDED })
}

// takePreimage has the phone settle 300,000 sat that its hub, which it kills, has not signed for.
func (w *warded) takePreimage() {
	preimage := ln.Preimage{1}
	held, err := w.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{PaymentHash: preimage.Hash().String(), AmountMsat: 300_000_000})
	require.NoError(w.T, err)
	w.hub.Background("pay", held.Invoice.Text)
	w.Until("the payment is held", func() bool {
		answer, err := w.GetInvoice(w.ctx, &pb.GetInvoiceRequest{PaymentHash: held.Invoice.PaymentHash})
		return err == nil && answer.Invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_HELD
	})
	w.hub.Kill()
	_, err = w.SettleInvoice(w.ctx, &pb.SettleInvoiceRequest{Preimage: hex.EncodeToString(preimage[:])})
	require.NoError(w.T, err)
}

func TestAnOrderlyStopLeavesTheTowerItsClaims(t *testing.T) {
	w := newWarded(t)
	w.takePreimage()
	require.NoError(t, w.Close())
	clitest.Start(w.hub)
	w.hub.Text("close", w.channel, "--force", "--accept-risk")
	w.Until("the hub has published", func() bool { return w.hub.Channel(w.channel).ClosingTxid != "" })
	txid := w.hub.Channel(w.channel).ClosingTxid
	w.Broadcast(txid)
	w.Mine(2, w.hub)
	commitment := w.Tx(txid)
	htlc := slices.IndexFunc(commitment.TxOut, func(out *wire.TxOut) bool { return out.Value == 300_000 })
	w.Until("the tower has claimed", func() bool {
		return len(w.Sim.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(htlc)})) > 0
	})
}

func TestAPhoneReachesItsTowerWhileItsVaultIsDown(t *testing.T) {
	w := newWarded(t)
	require.NoError(t, w.Close())
	w.vault.Stop()
	w.tower.Stop()
	w.start()
	w.Mine(1, w.hub)
	w.Until("the phone has a record that its vault lacks", func() bool {
		wallet, err := w.GetWallet(w.ctx, &pb.GetWalletRequest{})
		return err == nil && int64(wallet.BlockHeight) == int64(w.Sim.Tip().Height)
	})
	w.tower.Start()
	w.Until("the tower has answered", func() bool {
		answer, err := w.GetChannel(w.ctx, &pb.GetChannelRequest{Channel: w.channel})
		return err == nil && answer.Channel.Guard == pb.GuardStatus_GUARD_STATUS_GUARDED
	})
}

func TestATowersOperatorSponsorsACloseFromAnOrdinaryNode(t *testing.T) {
	w := newWarded(t)
	sponsor := w.InitNode("sponsor", 1)[0]
	clitest.Start(sponsor)
	sponsor.Fund(5_000_000)
	w.Mine(3, sponsor)
	w.takePreimage()
	w.Sim.SetFeeRate(ln.SatPerVByte(60))
	w.Mine(150, sponsor)

	w.Until("the tower is asked for a coin", func() bool { return len(w.events) > 0 })
	e := <-w.events
	require.Equal(t, []string{"sponsor", "user-17"}, []string{e.Type, e.Data.Token})
	sent := clitest.Answer[pb.WithdrawResponse](sponsor, "withdraw", e.Data.Address, fmt.Sprint(e.Data.AmountSat, "sat"), "--key", e.Data.Key, "--fee-limit", "50000sat")
	w.Broadcast(sent.Txid)
	w.Until("the phone has claimed its payment", func() bool {
		if wallet, _ := w.GetWallet(w.ctx, &pb.GetWalletRequest{}); wallet.GetBlockHeight() == w.Height() { // No block outruns the phone.
			w.Mine(1, sponsor)
		}
		answer, _ := w.GetChannel(w.ctx, &pb.GetChannelRequest{Channel: w.channel})
		txid, err := chainhash.NewHashFromStr(answer.GetChannel().GetClosingTxid())
		require.NoError(t, err)
		commitment, _ := w.Sim.Lookup(*txid) // The phone names it before it has broadcast it.
		if commitment.Height == 0 {
			return false
		}
		htlc := slices.IndexFunc(commitment.Tx.TxOut, func(out *wire.TxOut) bool { return out.Value == 300_000 })
		require.NotEqual(t, -1, htlc)
		return !w.Sim.Output(wire.OutPoint{Hash: *txid, Index: uint32(htlc)}).Unspent && len(w.Mempool()) == 0
	})
}
