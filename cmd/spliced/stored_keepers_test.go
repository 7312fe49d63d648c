package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/internal/protocol/channel"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// What a folder testdata/keepersN holds is told by these and by TestPinFormatWithKeepers. Change no amount or name.
// Amounts are in satoshis.
const (
	keptCapacity = 1_000_000
	keptPush     = 400_000
	keptFeeLimit = 7_000
	keptTea      = 12_000 // by bob, to alice's offer
	keptRent     = 30_000 // by the hub, to alice's invoice. This revoked the commitment in revokedsFile.
	keptBook     = 5_000  // by alice, to the hub's invoice
	keptBalance  = keptPush + keptTea + keptRent - keptBook
)

// kept is a vault, a tower, and a hub that sells channels. Alice uses both services, bob has paid her offer,
// and carol has an offer but no channel.
type kept struct {
	*clitest.World
	vault, tower           *keepertest.Service
	hub, alice, bob, carol *clitest.Machine
}

// newKept makes the directories, or takes them from a pinned folder. It starts nothing.
func newKept(t *testing.T, dir string) *kept {
	w := &kept{World: newTimelessWorld(t)}
	cookie := filepath.Join(w.Root, "cookie")
	require.NoError(t, os.WriteFile(cookie, []byte(w.Server.User+":"+w.Server.Password), 0o600))
	w.vault = keepertest.New(t, "vault")
	w.tower = keepertest.New(t, "tower", "--chain-url", w.Server.URL, "--chain-cookie", cookie, "--fees", w.Server.Fees)
	if dir != "" {
		for name, s := range w.services() {
			require.NoError(t, os.RemoveAll(s.Dir))
			require.NoError(t, os.CopyFS(s.Dir, os.DirFS(filepath.Join(dir, name))))
			// The token enrols nobody, so only what was stored can serve alice.
			s.Address, s.Token, s.Flags = s.Text("key")+"@"+s.Listen, s.Text("token", "test"), append(s.Flags, "--revoke", "test")
		}
	}
	w.hub = w.InitNode("hub", 1, "--hub", "--shards", "2", "--sell-liquidity", "--settle-every", "never", "--listen", clitest.FreeAddrs(1))[0]
	w.alice = w.InitNode("alice", 1, slices.Concat(w.vault.InitFlags(), w.tower.InitFlags())...)[0]
	w.bob, w.carol = w.InitNode("bob", 1)[0], w.InitNode("carol", 1)[0]
	if dir != "" {
		restoreStored(w.World, dir, w.machines())
	}
	return w
}

func (w *kept) services() map[string]*keepertest.Service {
	return map[string]*keepertest.Service{"vault": w.vault, "tower": w.tower}
}

func (w *kept) phones() []*clitest.Machine   { return []*clitest.Machine{w.alice, w.bob, w.carol} }
func (w *kept) machines() []*clitest.Machine { return append(w.phones(), w.hub) }

func (w *kept) start() {
	w.vault.Start()
	w.tower.Start()
	clitest.Start(w.machines()...)
	info := clitest.Answer[pb.GetInfoResponse](w.hub, "info")
	w.hub.ID = info.NodeId
	for _, p := range w.phones() {
		w.must(p, "connect", info.NodeId+"@"+info.Addresses[0])
	}
	w.Until("the hub has its peers", func() bool { return strings.Count(w.hub.Text("peers"), " yes ") == len(w.phones()) })
}

// must repeats a command while the node says to, as alice does until her vault has answered.
func (w *kept) must(m *clitest.Machine, args ...string) {
	w.Helper()
	r := m.Insist(args...)
	require.Zero(w, r.Status, "%v: %s", args, r.Stderr)
}

func onlyChannel(p *clitest.Machine) *pb.Channel {
	channels := clitest.Answer[pb.ListChannelsResponse](p, "channels").Channels
	require.Len(p, channels, 1)
	return channels[0]
}

func (w *kept) awaitRest(phones ...*clitest.Machine) {
	for _, p := range phones {
		w.Until(p.Dir+" is at rest", func() bool {
			c := onlyChannel(p)
			return clitest.AtRest(c) && clitest.AtRest(w.hub.Channel(c.ChannelId))
		})
	}
}

func (w *kept) awaitKeepers() {
	w.Until("alice is guarded", func() bool { return onlyChannel(w.alice).Guard == pb.GuardStatus_GUARD_STATUS_GUARDED })
	w.Until("alice has sealed", func() bool {
		v := vaultOf(w.alice)
		return v.Protected && v.Sealed && v.Status == pb.VaultStatus_VAULT_STATUS_ATTACHED
	})
}

func offerOf(p *clitest.Machine, description string) *pb.Offer {
	offers := clitest.Answer[pb.ListOffersResponse](p, "offer", "list").Offers
	i := slices.IndexFunc(offers, func(o *pb.Offer) bool { return o.Description == description })
	require.NotEqual(p, -1, i, description)
	return offers[i]
}

// TestPinFormatWithKeepers adds a folder for TestStoredKeepers. It never replaces one.
func TestPinFormatWithKeepers(t *testing.T) {
	if !*pinFormat {
		t.Skip("runs only with -pin-format")
	}
	dir, earlier, pinned := fmt.Sprint("testdata/keepers", format.Newest), t.TempDir(), t.TempDir()
	require.NoDirExists(t, dir, "a format is pinned once")
	w := newKept(t, "")
	w.start()
	w.hub.Fund(5_000_000, 5_000_000, 5_000_000)
	w.Mine(chain.FinalDepth, w.machines()...)
	capacity := fmt.Sprint(keptCapacity, "sat")
	w.Broadcast(clitest.Answer[pb.OpenChannelsResponse](w.hub, "open", "--push", fmt.Sprint(keptPush, "sat"), w.alice.ID, capacity, w.bob.ID, capacity).Txid)
	w.Mine(chain.FinalDepth, w.machines()...)
	w.awaitRest(w.alice, w.bob)
	for _, p := range []*clitest.Machine{w.alice, w.carol} {
		w.Until("the hub has the standing order", func() bool {
			return clitest.Answer[pb.SetReceivingResponse](p, "receiving", "set", fmt.Sprint(keptFeeLimit, "sat"), "--fee-limit-ppm", "200000", "--trust-unconfirmed").Warning == ""
		})
	}
	w.alice.Text("offer", "create", fmt.Sprint(keptTea, "sat"), "--description", "tea")
	w.alice.Text("offer", "create", "1000sat", "--description", "coffee")
	w.alice.Text("offer", "withdraw", offerOf(w.alice, "coffee").Id)
	w.carol.Text("offer", "create", "--description", "tips")
	w.must(w.bob, "pay", offerOf(w.alice, "tea").Text, "--key", "tea")
	w.awaitRest(w.alice, w.bob)

	w.hub.Kill()
	keepStored(w.World, earlier, []*clitest.Machine{w.hub})
	clitest.Start(w.hub)
	w.awaitRest(w.alice, w.bob)
	pay := func(from, to *clitest.Machine, sat int64, description string) {
		invoice := clitest.Answer[pb.CreateInvoiceResponse](to, "invoice", "create", fmt.Sprint(sat, "sat"), "--description", description).Invoice
		w.must(from, "pay", invoice.Text, "--key", description)
		w.awaitRest(w.alice)
	}
	pay(w.hub, w.alice, keptRent, "rent")
	pay(w.alice, w.hub, keptBook, "book")
	id := onlyChannel(w.alice).ChannelId
	for _, p := range w.phones() {
		p.Text("disconnect", w.hub.ID) // or it would go on dialling today's port
	}
	// A run is guarded only once the tower has answered, and so has the last secret.
	w.alice.Stop(syscall.SIGTERM)
	clitest.Start(w.alice)
	w.awaitKeepers()
	w.requireWallet(w.alice)
	for _, m := range w.machines() {
		m.Kill()
	}
	keepStored(w.World, pinned, w.machines())
	for name, s := range w.services() {
		s.Stop()
		require.NoError(t, os.CopyFS(filepath.Join(pinned, name), os.DirFS(s.Dir)))
	}

	putBack(earlier, []*clitest.Machine{w.hub})
	w.hub.LoseMark()
	w.hub.Reboot()
	clitest.Start(w.hub)
	w.hub.Text("close", id, "--force", "--accept-risk")
	w.Until("the revoked commitment is published", func() bool { return len(w.Mempool()) == 1 })
	require.NoError(t, os.WriteFile(filepath.Join(pinned, revokedsFile), fmt.Appendf(nil, "%x\n", chain.EncodeTx(w.Tx(w.Mempool()[0]))), 0o600))
	require.NoError(t, os.CopyFS(dir, os.DirFS(pinned)))
}

// requireWallet checks that a device shows what alice's did.
func (w *kept) requireWallet(m *clitest.Machine) {
	require.EqualValues(w, 1000*keptBalance, onlyChannel(m).LocalMsat)
	policy := clitest.Answer[pb.GetReceivingResponse](m, "receiving", "show").Policy
	require.Equal(w, []any{int64(1000 * keptFeeLimit), uint32(200_000), true}, []any{policy.GetFeeLimitMsat(), policy.GetFeeLimitPpm(), policy.GetTrustUnconfirmed()})
	require.False(w, offerOf(m, "tea").Withdrawn)
	require.True(w, offerOf(m, "coffee").Withdrawn)
	var history []string
	for _, e := range clitest.Answer[pb.ListHistoryResponse](m, "history").Entries {
		history = append(history, fmt.Sprintln(e.Kind, e.ChangeMsat, e.Description))
	}
	require.Equal(w, []string{
		fmt.Sprintln(pb.HistoryKind_HISTORY_KIND_PAYMENT, -1000*keptBook, "book"),
		fmt.Sprintln(pb.HistoryKind_HISTORY_KIND_RECEIPT, 1000*keptRent, "rent"),
		fmt.Sprintln(pb.HistoryKind_HISTORY_KIND_RECEIPT, 1000*keptTea, "tea"),
		fmt.Sprintln(pb.HistoryKind_HISTORY_KIND_OPEN, 1000*keptPush, ""),
	}, history)
}

// TestStoredKeepers carries on from the vault, the tower and the wallets that each release left.
func TestStoredKeepers(t *testing.T) {
	t.Parallel()
	dirs, _ := filepath.Glob("testdata/keepers*")
	require.Contains(t, dirs, "testdata/keepers9")
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) {
			t.Parallel()
			for name, test := range map[string]func(*kept){
				"the offers are paid":           (*kept).payOffers,
				"the vault restores the wallet": (*kept).restoreFromVault,
				"the tower punishes":            func(w *kept) { w.punishByTower(dir) },
			} {
				t.Run(name, func(t *testing.T) { test(newKept(t, dir)) })
			}
		})
	}
}

func (w *kept) payOffers() {
	const tip, openingFee = 50_000, 2_000
	w.start()
	w.awaitRest(w.alice, w.bob)
	w.awaitKeepers()
	w.requireWallet(w.alice)
	for _, key := range []string{"tea", "more tea"} { // The first has paid already.
		w.must(w.bob, "pay", offerOf(w.alice, "tea").Text, "--key", key)
	}
	w.awaitRest(w.alice)
	require.EqualValues(w, 1000*(keptBalance+keptTea), onlyChannel(w.alice).LocalMsat)

	// Carol's policy buys her a channel.
	w.must(w.bob, "pay", offerOf(w.carol, "tips").Text, fmt.Sprint(tip, "sat"), "--key", "tip")
	w.Until("carol has the tip", func() bool { return onlyChannel(w.carol).LocalMsat == 1000*(tip-openingFee) })
}

// A vault takes a copy of its store for a rollback, so the restore cannot resume the channel.
func (w *kept) restoreFromVault() {
	w.vault.Start()
	flags := []string{"--restore", filepath.Join(w.alice.Dir, "seed"), "--from-vault", "--if-open", "close"}
	next := w.InitNode("next", 1, append(flags, w.vault.InitFlags()...)...)[0]
	clitest.Start(next)
	w.requireWallet(next)
}

// No node runs.
func (w *kept) punishByTower(dir string) {
	text, err := os.ReadFile(filepath.Join(dir, revokedsFile))
	require.NoError(w, err)
	revoked := parseTx(w.World, strings.TrimSpace(string(text)))
	require.NoError(w, w.Sim.Force(revoked))
	w.Mine(1 + int(bolt3.TowerDelay(channel.PhoneDelay)))
	w.tower.Start()
	hubs := slices.IndexFunc(revoked.TxOut, func(out *wire.TxOut) bool { return out.Value > keptCapacity/2 })
	swept := w.MinePenalty(wire.OutPoint{Hash: revoked.TxHash(), Index: uint32(hubs)})
	require.InEpsilon(w, revoked.TxOut[hubs].Value, swept, 0.01)
}
