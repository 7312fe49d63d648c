package main

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var rewriteFormats = flag.Bool("rewrite-formats", false, "write "+storedDir+" again, with this code")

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

// TestStoredFormats fails if this code cannot carry on from what an earlier commit left on disk. A
// deliberate change needs a new format version in package store, and then:
//
//	go test ./cmd/spliced -run TestStoredFormats -rewrite-formats
func TestStoredFormats(t *testing.T) {
	t.Parallel()
	if *rewriteFormats {
		require.True(t, t.Run("write", func(t *testing.T) { newStoredWorld(t).write() }))
	}
	w := newStoredWorld(t)
	w.restore()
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

// storedWorld is a hub of three machines and a phone, on a chain whose blocks do not depend on the date.
type storedWorld struct {
	*clitest.World
	hub   []*clitest.Machine
	phone *clitest.Machine
}

var storedEpoch = time.Unix(1_700_000_000, 0)

type timelessMiner struct{ *simchain.Chain }

func (c timelessMiner) Mine(blocks int) error {
	for range blocks {
		c.Chain.Mine(storedEpoch)
	}
	return nil
}

func (c timelessMiner) Fund(outputs ...*wire.TxOut) error {
	_, err := c.Chain.Fund(outputs...)
	return err
}

func newStoredWorld(t *testing.T) *storedWorld {
	sim := simchain.New(storedEpoch)
	server := httptest.NewServer(simchain.NewServer(sim, simchain.ServerConfig{}))
	t.Cleanup(server.Close)
	w := &storedWorld{World: clitest.NewWorldOn(t, chain.Config{URL: server.URL, User: "user", Password: "password", Fees: "5"}, timelessMiner{sim})}
	w.Sim = sim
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

// write takes new nodes to the middle of a splice, kills them, and keeps what they leave.
func (w *storedWorld) write() {
	hub, phone := w.hub[0], w.phone
	clitest.Start(w.machines()...)
	hub.Fund(5*storedCapacity, storedCapacity)
	phone.Fund(storedCapacity)
	w.Mine(chain.FinalDepth, hub, phone)
	w.connect()
	w.Until("the hub has its peer", func() bool { return strings.Contains(hub.Text("peers"), " yes ") })
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", phone.ID, fmt.Sprint(storedCapacity, "sat"), "--push", fmt.Sprint(storedPush, "sat"))
	w.Broadcast(opened.Txid)
	w.Mine(chain.FinalDepth, hub, phone)
	id := hub.Channel(opened.Channels[0]).ChannelId
	w.atRest(id)
	w.pay(phone, hub, storedPaid)
	w.atRest(id)

	// A start makes a checkpoint, so what came before is in the database, and what follows in the log.
	for _, m := range w.machines() {
		m.Kill()
	}
	clitest.Start(w.machines()...)
	for _, m := range w.machines() {
		w.Until(m.Dir+" has a checkpoint", func() bool {
			tables, _ := filepath.Glob(filepath.Join(m.Dir, "data", "*", "state", "*.sst"))
			return len(tables) > 0
		})
	}
	w.atRest(id)
	held := clitest.Answer[pb.CreateInvoiceResponse](phone, "invoice", "hold", hashOf(heldPreimage), fmt.Sprint(storedHeld, "sat")).Invoice
	paying := hub.Background("pay", held.Text)
	w.Until("the payment is held", func() bool {
		return clitest.Answer[pb.GetInvoiceResponse](phone, "invoice", "show", held.PaymentHash).Invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_HELD
	})
	w.spliceIn(id)
	hub.Text("settlement", "run")
	w.Broadcast(phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
	phone.Text("disconnect", hub.ID) // or it would go on dialling today's ports

	require.NoError(w, os.RemoveAll(storedDir))
	for _, m := range w.machines() {
		m.Kill()
		w.copyNode(m.Dir, w.stored(m))
	}
	paying()
	var blocks bytes.Buffer
	for height := int32(simchain.StartHeight + 1); height <= w.Height(); height++ {
		b := w.Sim.Block(height)
		fmt.Fprint(&blocks, b.Hash)
		for _, tx := range b.Txs[1:] {
			fmt.Fprintf(&blocks, " %x", chain.EncodeTx(tx.MsgTx))
		}
		fmt.Fprintln(&blocks)
	}
	require.NoError(w, os.WriteFile(filepath.Join(storedDir, "blocks.txt"), blocks.Bytes(), 0o600))
}

// restore mines the stored blocks again, and puts the stored seeds and data under today's settings.
func (w *storedWorld) restore() {
	blocks, err := os.ReadFile(filepath.Join(storedDir, "blocks.txt"))
	require.NoError(w, err)
	for line := range strings.Lines(string(blocks)) {
		words := strings.Fields(line)
		for _, word := range words[1:] {
			raw, err := hex.DecodeString(word)
			require.NoError(w, err)
			tx, err := chain.DecodeTx(raw)
			require.NoError(w, err)
			require.NoError(w, w.Sim.Force(tx))
		}
		require.Equal(w, words[0], w.Sim.Mine(storedEpoch).Hash.String(), "the simulated chain no longer makes the stored blocks")
	}
	for _, m := range w.machines() {
		require.NoError(w, os.RemoveAll(filepath.Join(m.Dir, "data")))
		w.copyNode(w.stored(m), m.Dir)
	}
}

func (w *storedWorld) stored(m *clitest.Machine) string {
	return filepath.Join(storedDir, strings.TrimPrefix(m.Dir, w.Root))
}

// copyNode copies a machine's seed and data, but not its settings, which hold ports.
func (w *storedWorld) copyNode(from, to string) {
	require.NoError(w, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name != "seed" && !strings.HasPrefix(name, "data/") {
			return err
		}
		data, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = os.MkdirAll(filepath.Dir(filepath.Join(to, name)), 0o700)
		}
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(to, name), data, 0o600)
	}))
}
