// The race detector makes real proof of work too slow.
//go:build !race

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The phone's own balance waits 720 blocks, which are too costly to mine here. The hub's is swept.
func TestAChannelOpensSettlesAndIsForceClosedOnASignet(t *testing.T) {
	w := clitest.NewSignetWorld(t)
	listen := clitest.FreeAddrs(3)
	machines := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", listen, "--settle-every", "never")
	hub, alice := machines[0], w.InitNode("alice", 1)[0]
	clitest.Start(append(machines, alice)...)
	require.Regexp(t, "^tb1q", hub.Text("address"))
	hub.Fund(10_000_000, 10_000_000)
	w.Mine(3, hub)

	alice.Text("connect", hub.ID+"@"+listen)
	hub.Text("open", alice.ID, "1000000sat", "--push", "400000sat")
	w.Until("the funding is sent", func() bool { return len(w.Mempool()) > 0 })
	w.Mine(3, hub, alice)
	id := clitest.Answer[pb.ListChannelsResponse](alice, "channels").Channels[0].ChannelId
	atRest := func() bool { return clitest.AtRest(alice.Channel(id)) && hub.Channel(id).Htlcs == 0 }
	w.Until("the channel is open", atRest)

	invoice := clitest.Answer[pb.CreateInvoiceResponse](hub, "invoice", "create", "2500sat").Invoice.Text
	require.Regexp(t, "^lntbs25u1", invoice)
	alice.Text("pay", invoice)
	require.Contains(t, hub.Refusal("withdraw", "bc1qcr8te4kr609gcawutmrza0j4xv80jy8z306fyu", "10000sat").Message, "not a signet address")

	const shop = "tb1q6rz28mcfaxtmd6v789l9rrlrusdprr9pqcpvkl"
	alice.Text("splice", "out", id, "100000sat", shop)
	w.Until("the splice is queued", func() bool { return strings.Contains(hub.Text("settlement", "list"), "next: 1") })
	hub.Text("settlement", "run")
	settlement := alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	w.Broadcast(settlement)
	require.Contains(t, w.Tx(settlement).TxOut, wire.NewTxOut(100_000, w.Script(shop)))
	w.Mine(3, hub, alice)
	alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	w.Until("the splice is locked", atRest)

	balance := hub.Channel(id).LocalMsat / 1000
	alice.Text("disconnect", hub.ID) // or the hub would publish its own commitment, which might win
	alice.Text("close", id, "--force")
	w.Until("the commitment is sent", func() bool { return len(w.Mempool()) > 0 })
	w.Until("the hub has swept its balance", func() bool {
		w.Mine(1, hub)
		return hub.Channel(id).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED
	})
	commitment := w.Tx(hub.Channel(id).ClosingTxid)
	output := slices.IndexFunc(commitment.TxOut, func(out *wire.TxOut) bool { return out.Value > balance-10_000 })
	require.NotEmpty(t, w.Sim.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(output)}))

	alice.Stop(syscall.SIGTERM)
	alice.Edit("spliced.toml", fmt.Sprintf("%x", simchain.Signet.Challenge), "51")
	require.Contains(t, alice.Try("run").Stderr, "wrong network")
}

func TestARestoreBeginsAtTheSeedsBirthday(t *testing.T) {
	w := clitest.NewSignetWorld(t)
	for range 14 {
		w.Sim.Mine(time.Now().AddDate(0, 0, -10))
	}
	lost := w.InitNode("lost", 1)[0]
	clitest.Start(lost)
	lost.Fund(70_000)
	w.Mine(3, lost)
	lost.Kill()

	for given, want := range map[int32]int32{2: 2, w.Sim.Tip().Height: 4} {
		n := w.InitNode(fmt.Sprint("from", given), 1, "--restore", filepath.Join(lost.Dir, "seed"), "--restore-height", fmt.Sprint(given))[0]
		require.Contains(t, n.Read("spliced.toml"), fmt.Sprintf("restore_height = %d\n", want), "a given height is lowered to it, and never raised")
	}
	pruned := chaintest.NewFaulty(t, w.Server.URL)
	pruned.Set(chaintest.Fault{Pruned: true})
	late := w.InitNode("late", 1, "--restore", filepath.Join(lost.Dir, "seed"), "--restore-height", "10", "--chain-url", pruned.URL)[0]
	require.Contains(t, late.Read("spliced.toml"), "restore_height = 10\n", "a server without the birthday's block leaves it")

	found := w.InitNode("found", 1, "--restore", filepath.Join(lost.Dir, "seed"))[0]
	require.Equal(t, lost.ID, found.ID)
	require.Contains(t, found.Read("spliced.toml"), "restore_height = 4\n", "12 blocks before the first of the last days")
	clitest.Start(found)
	w.Until("the coin is found", func() bool {
		return clitest.Answer[pb.GetWalletResponse](found, "wallet").Balance.SpendableSat == 70_000
	})
}

// Nothing here is run, and the one chain server that is asked is the test's own.
func TestInitForMainnet(t *testing.T) {
	w := clitest.NewWorld(t)
	node, seed := w.Machine(filepath.Join(w.Root, "node"), ""), filepath.Join(w.Root, "seed")
	try := func(flags ...string) clitest.Result {
		return node.Try(append([]string{"init", "--network", "mainnet"}, flags...)...)
	}
	require.NoError(t, os.WriteFile(seed, []byte(strings.Repeat("ab", 32)), 0o600))
	for want, flags := range map[string][]string{
		"--lone-hub":        {"--hub"},
		"--replicas 3":      {"--hub", "--machines", "3"},
		"needs a DNS name":  {"--hub", "--machines", "4"},
		`or "mainnet"`:      {"--network", "testnet"},
		"only for a signet": {"--signet-challenge", "51"},
		"a script in hex":   {"--network", "signet", "--signet-challenge", "4c"},
		"must use https":    {"--chain-url", "http://node.invalid:8332"},
		"only for regtest":  {"--restore", seed},
		"--no-vault":        nil,
		"KEY@HOST:PORT":     {"--vault", "vault.example:9737"},
		"--no-tower":        {"--no-vault"},
		"user or password":  {"--chain-cookie-file", "cookie", "--chain-user", "me"},
	} {
		require.Contains(t, try(flags...).Stderr, want)
		require.NoDirExists(t, node.Dir)
	}
	require.Contains(t, try("--lone-hub", "--announce", "hub.example.com:9735").Stderr, "--no-vault")
	require.Zero(t, try("--lone-hub", "--no-vault", "--announce", "hub.example.com:9735", "--plain-seed", "--chain-cookie-file", filepath.Join(w.Root, "cookie")).Status)
	require.Contains(t, node.Read("spliced.toml"), `url = "http://127.0.0.1:8332"`)
	require.Len(t, strings.Fields(node.Read("seed")), 24)

	var shown struct{ Receive, Change, Birthday string }
	require.NoError(t, json.Unmarshal([]byte(node.Text("descriptors", "--json")), &shown))
	require.Regexp(t, `^wpkh\(\[\w{8}/84h/0h/0h\]xpub\w+/0/\*\)#\w{8}$`, shown.Receive)
	born, err := time.Parse(time.DateOnly, shown.Birthday)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), born, 25*time.Hour)
	require.NotContains(t, node.Text("descriptors"), "xprv")
	require.Contains(t, node.Text("descriptors", "--private"), "xprv")

	made := filepath.Join(node.Dir, "seed")
	node = w.Machine(filepath.Join(w.Root, "restored"), "")
	require.Regexp(t, "restore-height.*another network", try("--no-vault", "--no-tower", "--restore", made, "--chain-url", w.Server.URL, "--chain-user", w.Server.User,
		"--chain-password-file", filepath.Join(w.Root, "password")).Stderr)
	require.Contains(t, node.Try("init", "--restore", made).Stderr, "is needed to restore a phrase")
	require.Zero(t, try("--no-vault", "--no-tower", "--restore", made, "--plain-seed", "--restore-height", "900000", "--chain-url", w.Server.URL).Status)
}
