// Package devnet sets up a hub and phones for use by hand. It does so with the commands that an
// operator would type.
package devnet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	// MaxPhones is low because each is a process.
	MaxPhones = 50

	hubMachines = 3
	// The hub has several coins, since a funding or a settlement ties one up for 3 blocks.
	hubCoins   = 4
	hubCoinSat = 100_000_000
	coinSat    = 5_000_000
	patience   = 2 * time.Minute
)

// Options describes a devnet.
type Options struct {
	// Program is the path of spliced, and Dir an empty directory.
	Program, Dir string
	Phones       int
	SettleEvery  string
	// Chain is served at ChainAddr.
	Chain     *simchain.Chain
	ChainAddr string
	// Electrum and HubElectrum are the URLs of two more servers of it. Light has the phones use those.
	Electrum, HubElectrum string
	Light                 bool
}

// Network is a running devnet.
type Network struct {
	// Page is the link to the hub's status page.
	Page string

	options Options
	processes
	// hub and phones are directories.
	hub, phones  []string
	hubURI       string
	keepers      keepers
	vault, tower enrolment
}

// Start returns once each phone can pay, and writes the file env, which names the parts for a shell.
func Start(ctx context.Context, options Options) (_ *Network, err error) {
	n := &Network{options: options}
	n.program = options.Program
	n.options.Dir, err = filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, step := range []func(context.Context) error{n.startKeepers, n.initialize, n.launchAll, n.fundAll, n.open, n.describe} {
		if err := step(ctx); err != nil {
			n.Stop()
			return nil, fmt.Errorf("%w; the logs are in %s", err, options.Dir)
		}
	}
	return n, nil
}

// Stop ends the nodes and the services.
func (n *Network) Stop() {
	n.processes.Stop()
	n.keepers.close()
}

func (n *Network) startKeepers(context.Context) error {
	addrs, err := n.reserve(2)
	if err != nil {
		return err
	}
	n.vault, err = n.keepers.start(n.options.Dir, "vault", addrs[0])
	if err == nil {
		n.tower, err = n.keepers.start(n.options.Dir, "tower", addrs[1], "--chain-url=http://"+n.options.ChainAddr)
	}
	return err
}

func (n *Network) initialize(ctx context.Context) error {
	addrs, err := n.reserve(3*hubMachines + n.options.Phones)
	if err != nil {
		return err
	}
	take := func(count int) string {
		defer func() { addrs = addrs[count:] }()
		return strings.Join(addrs[:count], ",")
	}
	hub, chainURL := filepath.Join(n.options.Dir, "hub"), "--chain-url=http://"+n.options.ChainAddr
	_, err = n.run(ctx, hub, "init", chainURL, "--hub", "--shards=6", "--sell-liquidity", "--settle-every="+n.options.SettleEvery, fmt.Sprint("--machines=", hubMachines),
		"--api="+take(hubMachines), "--listen="+take(hubMachines), "--mesh="+take(hubMachines))
	for i := range hubMachines {
		n.hub = append(n.hub, filepath.Join(hub, fmt.Sprint("machine", i)))
	}
	initPhone := []string{"init", chainURL}
	if n.options.Light {
		initPhone = []string{"init", "--electrum=" + n.options.Electrum, "--hub-electrum=" + n.options.HubElectrum}
	}
	initPhone = append(initPhone, "--tower="+n.tower.address, "--tower-token="+n.tower.token, "--vault="+n.vault.address, "--vault-token="+n.vault.token)
	for i := 0; i < n.options.Phones && err == nil; i++ {
		n.phones = append(n.phones, filepath.Join(n.options.Dir, fmt.Sprint("phone", i)))
		_, err = n.run(ctx, n.phones[i], append(initPhone, "--api="+take(1))...)
	}
	return err
}

func (n *Network) launchAll(context.Context) error {
	for _, dir := range append(n.hub, n.phones...) {
		if err := n.launch(dir, filepath.Join(n.options.Dir, filepath.Base(dir)+".log")); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) fundAll(ctx context.Context) (err error) {
	for range hubCoins {
		err = cmp.Or(err, n.fund(ctx, n.hub[0], hubCoinSat))
	}
	for _, phone := range n.phones {
		err = cmp.Or(err, n.fund(ctx, phone, coinSat))
	}
	var wallet pb.GetWalletResponse
	return cmp.Or(err, n.mineUntil(ctx, func() bool { return wallet.Balance.SpendableSat >= (hubCoins-1)*hubCoinSat }, &wallet, n.hub[0], "wallet"))
}

func (n *Network) fund(ctx context.Context, dir string, sat int64) error {
	var made pb.NewAddressResponse
	if err := n.ask(ctx, &made, dir, "address"); err != nil {
		return err
	}
	to, err := address.DecodeAddress(made.Address, &chaincfg.RegressionNetParams)
	if err != nil {
		return err
	}
	script, err := txscript.PayToAddrScript(to)
	if err != nil {
		return err
	}
	_, err = n.options.Chain.Fund(wire.NewTxOut(sat, script))
	return err
}

func (n *Network) open(ctx context.Context) error {
	var info pb.GetInfoResponse
	if err := n.ask(ctx, &info, n.hub[0], "info"); err != nil {
		return err
	}
	n.hubURI = info.NodeId + "@" + strings.Join(info.Addresses, ",")
	open := []string{"open", "--key=devnet", "--push=500000sat"}
	for _, phone := range n.phones {
		if err := cmp.Or(n.ask(ctx, &info, phone, "info"), n.ask(ctx, &pb.ConnectPeerResponse{}, phone, "connect", n.hubURI)); err != nil {
			return err
		}
		open = append(open, info.NodeId, "1000000sat")
	}
	if err := n.ask(ctx, &pb.OpenChannelsResponse{}, n.hub[0], open...); err != nil {
		return err
	}
	var list pb.ListChannelsResponse
	usable := func() bool {
		return len(list.Channels) > 0 && !slices.ContainsFunc(list.Channels, func(c *pb.Channel) bool {
			return c.Status != pb.ChannelStatus_CHANNEL_STATUS_OPEN || c.Hint == nil
		})
	}
	for _, dir := range append(n.hub[:1:1], n.phones...) {
		if err := n.mineUntil(ctx, usable, &list, dir, "channels"); err != nil {
			return err
		}
	}
	return nil
}

// mineUntil hurries the chain on until a command's answer is as wanted.
func (n *Network) mineUntil(ctx context.Context, done func() bool, answer proto.Message, dir string, args ...string) error {
	for ; ; time.Sleep(pause) {
		if err := n.ask(ctx, answer, dir, args...); err != nil || done() {
			return err
		}
		n.options.Chain.Mine(time.Now())
	}
}

func (n *Network) describe(ctx context.Context) error {
	link, err := n.run(ctx, n.hub[0], "page")
	if err != nil {
		return err
	}
	n.Page = strings.TrimSpace(string(link))
	var env strings.Builder
	set := func(name, value string) { fmt.Fprintf(&env, "%s='%s'\n", name, strings.ReplaceAll(value, "'", `'\''`)) }
	set("CHAIN", n.options.ChainAddr)
	set("ELECTRUM", n.options.Electrum)
	set("HUB_ELECTRUM", n.options.HubElectrum)
	set("VAULT", n.vault.address)
	set("VAULT_TOKEN", n.vault.token)
	set("TOWER", n.tower.address)
	set("TOWER_TOKEN", n.tower.token)
	set("HUB", n.hub[0])
	set("HUB_URI", n.hubURI)
	for i, dir := range n.phones {
		set(fmt.Sprint("PHONE", i), dir)
	}
	// Scripts wait for the file, so it must appear whole.
	path := filepath.Join(n.options.Dir, "env")
	if err := os.WriteFile(path+".new", []byte(env.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
