package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/contract/op"
)

// The first ports of a new node. Machines that share a host take the ones that follow.
const (
	firstPeerPort = 9735
	firstAPIPort  = 9835
	firstMeshPort = 9935
)

var hostName = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

// plan is what init was asked for.
type plan struct {
	hub, sell, lone    bool
	sellToAnybody      bool
	machines, replicas int
	zones              []string
	shards             int
	api, listen, mesh  []string
	tlsHosts, announce []string
	chain              config.Chain
	passwordFile       string
	settleEvery        string
	restore            string
	restoreHeight      int64
	fromBackup         string
	network, challenge string
	encrypt, plain     bool
	fromVault          bool
	ifOpen             string
	vault, tower       keeperFlags
}

func (a *app) initCommand() *cobra.Command {
	c := command("init", "Make a new node: its seed, API token, settings and data directory")
	c.Long = c.Short + ".\n\nWith --machines, the directory gets one folder per machine, to be moved to that machine.\n" +
		"Address flags and --zone then take one value per machine, with commas between them."
	c.Example = "  spliced init --dir alice --api 127.0.0.1:9801\n  spliced init --dir hub --hub --machines 3"
	defaults := config.Default(config.Hub)
	var p plan
	flags := c.Flags()
	flags.StringVar(&p.network, "network", "", "regtest, signet or mainnet (default regtest)")
	flags.StringVar(&p.challenge, "signet-challenge", "", "the challenge of a custom signet, in `hex`")
	flags.BoolVar(&p.hub, "hub", false, "make a hub, which coordinates settlements, instead of a phone")
	flags.IntVar(&p.machines, "machines", 1, "how many machines run the node: 1, or at least 3")
	flags.IntVar(&p.replicas, "replicas", 0, "how many machines hold each group, from 3 to 6; with 4 or more, a restart need not wait for a dead machine (default 4 on mainnet, and on signet if there are as many machines; otherwise 3)")
	flags.StringSliceVar(&p.zones, "zone", nil, "each machine's `zone`; no zone gets a majority of any group")
	flags.BoolVar(&p.lone, "lone-hub", false, "make a hub of one machine, which can lose forwarded payments with its disk; outside regtest --hub needs 3")
	flags.IntVar(&p.shards, "shards", 0, fmt.Sprintf("how many shards to begin with (default %d for a hub, 1 for a phone)", defaults.Shards))
	flags.StringSliceVar(&p.api, "api", nil, fmt.Sprintf("the API's `address`; off loopback it gets a self-signed certificate (default 127.0.0.1:%d)", firstAPIPort))
	flags.StringSliceVar(&p.tlsHosts, "tls-host", nil, "another `host` name or IP address for that certificate")
	flags.StringSliceVar(&p.listen, "listen", nil, fmt.Sprintf("the `address` for peers (default 127.0.0.1:%d; none for a phone)", firstPeerPort))
	flags.StringSliceVar(&p.announce, "announce", nil, "a hub's public `address`, HOST:PORT; on mainnet it needs one with a DNS name, by which phones find it when its machines change, or "+noAddress)
	flags.StringSliceVar(&p.mesh, "mesh", nil, fmt.Sprintf("the `address` for the other machines (default 127.0.0.1:%d)", firstMeshPort))
	flags.StringVar(&p.chain.URL, "chain-url", "", "the JSON-RPC server of a Bitcoin node (default bitcoind's port for the network, at http://127.0.0.1)")
	flags.StringVar(&p.chain.User, "chain-user", "", "the user for it")
	flags.StringVar(&p.passwordFile, "chain-password-file", "", "a `file` that holds that user's password")
	flags.StringVar(&p.chain.CookieFile, "chain-cookie-file", "", "bitcoind's .cookie `file`, in place of a user and password")
	flags.StringSliceVar(&p.chain.Electrum, "electrum", nil, "make a light phone, which reads the chain from this Electrum `server` (ssl://HOST:PORT); its hub's operator must not control it")
	flags.StringSliceVar(&p.chain.HubElectrum, "hub-electrum", nil, "with --electrum, a further `server` that the hub's operator does control")
	flags.BoolVar(&p.chain.TrustedLink, "chain-trusted-link", false, "outside regtest, allow plain HTTP to a server that has no loopback or private IP address")
	flags.StringVar(&p.chain.Fees, "chain-fees", defaults.Chain.Fees, "estimatesmartfee, estimatefee, or a fixed rate in sat/vB")
	flags.StringVar(&p.settleEvery, "settle-every", "", fmt.Sprintf("the `period` of a hub's settlement timer, or never (default %s)", defaults.Settlement.Every))
	flags.BoolVar(&p.sell, "sell-liquidity", false, "have a hub sell channels and inbound capacity, at the prices in its settings")
	flags.BoolVar(&p.sellToAnybody, "sell-to-anybody", false, "on mainnet, sell without the liquidity.token_key that keeps strangers from tying up the hub's coins")
	flags.StringVar(&p.restore, "restore", "", "take the seed from this `file`, to get a lost node's money back; without --from-vault its channels will close")
	flags.Int64Var(&p.restoreHeight, "restore-height", 0, "a block `height` from before that node's first coin or channel (default that of the seed's birthday, or 1)")
	flags.StringVar(&p.fromBackup, "from-backup", "", "with --restore, begin with the data in this `file` from spliced backup")
	flags.BoolVar(&p.encrypt, "encrypt-seed", false, "encrypt the seed under a password (the default on mainnet, with --"+passwordFlag+", and for a seed that is encrypted already)")
	flags.BoolVar(&p.plain, "plain-seed", false, "store the seed unencrypted even then")
	p.vault.add(c, "vault", "keeps a wallet's encrypted state, or a hub's freshness marks")
	flags.BoolVar(&p.fromVault, "from-vault", false, "with --restore and --vault, bring back the wallet's channels and history from there; the old device can then change nothing")
	flags.StringVar(&p.ifOpen, "if-open", "", "if the old device has not sealed its state: resume, which keeps the channels if the hub agrees with them, or close (default: refuse)")
	c.MarkFlagsMutuallyExclusive("from-vault", "from-backup")
	c.MarkFlagsMutuallyExclusive("from-vault", "restore-height")
	p.tower.add(c, "tower", "punishes and claims for a wallet that is away")
	c.MarkFlagsMutuallyExclusive("encrypt-seed", "plain-seed")
	c.RunE = func(c *cobra.Command, _ []string) error { return a.initialize(c.Context(), &p) }
	return c
}

func (a *app) initialize(ctx context.Context, p *plan) error {
	root, err := a.dir()
	if err != nil {
		return err
	}
	secrets, ring, err := p.secrets(a.seedPassword(ctx))
	if err != nil {
		return err
	}
	secrets.Backup, err = p.openBackup(ring)
	if err != nil {
		return err
	}
	configs, err := p.configs()
	if err != nil {
		return err
	}
	if err := root.CheckUnused(); err != nil {
		return err
	}
	if p.restore != "" && p.fromBackup == "" && !p.fromVault {
		height, unchecked, err := machine.RestoreHeight(ctx, configs[0], secrets.Seed)
		if err != nil {
			return op.BadField("--restore-height", "is needed: %v", err)
		}
		for _, c := range configs {
			c.SetRestoreHeight(height, unchecked)
		}
	}
	secrets.Password, err = a.initialPassword(ctx, p, root, configs[0])
	if err != nil {
		return err
	}
	restored, err := p.claimVault(ctx, configs[0], &secrets)
	if err != nil {
		return err
	}
	made := struct {
		NodeID string              `json:"node_id"`
		Dirs   []config.Dir        `json:"dirs"`
		Vault  *machine.VaultState `json:"vault,omitempty"`
	}{NodeID: ring.NodeID().String(), Vault: restored}
	if made.Dirs, err = root.CreateNode(configs, secrets, p.tlsHosts); err != nil {
		return err
	}
	if a.json {
		a.noteUnwritten(json.NewEncoder(a.stdout).Encode(made))
		return nil
	}
	out := newPage(a.stdout)
	out.row(fmt.Sprintf("Made %s %s.", configs[0].Role, made.NodeID))
	if restored != nil {
		out.row(p.describeRestored(restored))
	}
	if configs[0].Liquidity.TokenKey != "" {
		out.row("It sells only to wallets that have a token, which your server makes from liquidity.token_key in its settings.")
	}
	if secrets.Password == "" {
		out.row(fmt.Sprintf("Keep a copy of %s somewhere safe. To start:", made.Dirs[0].SeedPath()))
	} else {
		out.row("The seed is encrypted, and nobody can recover its password.")
		out.row(fmt.Sprintf("Write down what `spliced seed show --dir %s` prints, and keep it somewhere safe. To start:", made.Dirs[0]))
	}
	out.gap()
	for _, dir := range made.Dirs {
		out.row("  spliced run --dir " + string(dir))
	}
	if p.fromBackup != "" {
		out.gap()
		out.row(fmt.Sprintf("It will take no new request until you run `spliced recover --dir %s`, which has all its channels closed.", made.Dirs[0]))
	}
	a.noteUnwritten(out.flush())
	return nil
}

// initialPassword returns the password of a new node's seed, or none if that is not to be encrypted.
func (a *app) initialPassword(ctx context.Context, p *plan, root config.Dir, c *config.Config) (string, error) {
	switch {
	case p.plain:
		return "", nil
	case a.password != "": // that of the seed which is being restored
		return a.password, nil
	case p.encrypt || a.passwordPath() != "" || c.Consensus() == consensus.Mainnet:
		password, err := a.newPassword(ctx, root, passwordFlag, a.passwordPath())
		if err != nil {
			return "", fmt.Errorf("%w (--plain-seed does without a password)", err)
		}
		return password, nil
	}
	return "", nil
}

// secrets returns those of a new node, with the seed that is to be restored if there is one.
func (p *plan) secrets(password config.Password) (config.Secrets, *keys.Ring, error) {
	c := p.defaults()
	if err := c.Check(); err != nil {
		return config.Secrets{}, nil, err
	}
	network := c.Consensus()
	secrets := config.NewSecrets(network)
	if p.restore != "" {
		seed, err := config.ReadSeed(p.restore, password)
		if err := cmp.Or(err, keys.CheckRoot(seed, network)); err != nil {
			return secrets, nil, op.BadField("--restore", "%v", err)
		}
		if _, phrase := seed.(keys.Phrase); phrase && p.network == "" {
			return secrets, nil, op.BadField("--network", "is needed to restore a phrase, which has other keys on each")
		}
		secrets.Seed = seed
	}
	return secrets, secrets.Seed.Ring(network), nil
}

// configs returns each machine's settings, all checked before anything is written.
func (p *plan) configs() ([]*config.Config, error) {
	base, err := p.base()
	if err != nil {
		return nil, err
	}
	api, err := p.perMachine("--api", p.api, firstAPIPort)
	if err != nil {
		return nil, err
	}
	listen, err := p.perMachine("--listen", p.listen, firstPeerPort)
	if err != nil {
		return nil, err
	}
	mesh, err := p.perMachine("--mesh", p.mesh, firstMeshPort)
	if err != nil {
		return nil, err
	}
	if p.machines > 1 {
		base.Cluster.Founders = p.machines
		for i := range p.machines {
			base.Cluster.Machines = append(base.Cluster.Machines, config.Machine{Mesh: mesh[i], Peer: listen[i]})
		}
	}
	if err := p.place(&base.Cluster, base.Network != consensus.Regtest.Name); err != nil {
		return nil, err
	}
	if err := p.checkMainnetHub(base, listen); err != nil {
		return nil, err
	}
	configs := make([]*config.Config, p.machines)
	for i := range configs {
		c := *base
		c.Cluster.Self, c.API = i, config.Secured(api[i], len(p.tlsHosts) > 0)
		if p.hub || p.machines > 1 || p.listen != nil {
			c.Peer.Listen = listen[i]
		}
		c.Trim()
		check := c.CheckNew
		if p.fromVault || p.fromBackup != "" {
			check = c.CheckRestored
		}
		if err := check(); err != nil {
			return nil, err
		}
		configs[i] = &c
	}
	return configs, nil
}

// base returns the settings that the machines share.
func (p *plan) base() (*config.Config, error) {
	p.hub = p.hub || p.lone
	switch {
	case p.machines != 1 && (p.machines < config.MinMachines || p.machines > config.MaxMachines):
		return nil, op.BadField("--machines", "must be 1, or from %d to %d", config.MinMachines, config.MaxMachines)
	case p.machines == 1 && p.mesh != nil:
		return nil, op.BadField("--mesh", "is only for several --machines")
	case !p.hub && p.settleEvery != "":
		return nil, op.BadField("--settle-every", "is only for a --hub")
	case !p.hub && p.announce != nil:
		return nil, op.BadField("--announce", "is only for a --hub")
	case !p.hub && p.sell:
		return nil, op.BadField("--sell-liquidity", "is only for a --hub")
	case !p.sell && p.sellToAnybody:
		return nil, op.BadField("--sell-to-anybody", "is only for --sell-liquidity")
	case p.restore == "" && p.fromVault:
		return nil, op.BadField("--from-vault", "is only for --restore")
	case !p.fromVault && p.ifOpen != "":
		return nil, op.BadField("--if-open", "is only for --from-vault")
	case p.restore == "" && p.restoreHeight != 0:
		return nil, op.BadField("--restore-height", "is only for --restore")
	}
	if err := checkTLSHosts(p.tlsHosts); err != nil {
		return nil, err
	}
	c := p.defaults()
	if err := p.checkReplication(c.Network); err != nil {
		return nil, err
	}
	c.Shards = cmp.Or(p.shards, c.Shards)
	c.Settlement.Every = cmp.Or(config.Period(p.settleEvery), c.Settlement.Every)
	if c.Liquidity.Sell = p.sell; p.sell && !p.sellToAnybody && c.Consensus() == consensus.Mainnet {
		c.Liquidity.TokenKey = rand.Text() + rand.Text()
	}
	if !p.announcesNothing() {
		for _, addr := range p.announce {
			c.Peer.Announce = append(c.Peer.Announce, strings.TrimSpace(addr))
		}
	}
	c.Wallet.RestoreHeight = p.restoreHeight
	c.Vault, c.Tower = p.vault.setting(), p.tower.setting()
	return c, p.setServer(&c.Chain)
}

func (p *plan) defaults() *config.Config {
	role := config.Phone
	if p.hub {
		role = config.Hub
	}
	c := config.DefaultOn(strings.TrimSpace(cmp.Or(p.network, consensus.Regtest.Name)), role)
	c.SignetChallenge = strings.TrimSpace(p.challenge)
	return c
}

func (p *plan) setServer(c *config.Chain) (err error) {
	if p.chain.Light() {
		c.URL, c.Electrum, c.HubElectrum = "", p.chain.Electrum, p.chain.HubElectrum
	}
	c.URL, c.User, c.Fees, c.TrustedLink = cmp.Or(p.chain.URL, c.URL), p.chain.User, p.chain.Fees, p.chain.TrustedLink
	if p.chain.CookieFile != "" {
		c.CookieFile, err = filepath.Abs(p.chain.CookieFile)
		if err != nil {
			return op.BadField("--chain-cookie-file", "%v", err)
		}
	}
	// A password given as a flag would show in the process list and the shell's history.
	if p.passwordFile != "" {
		password, err := config.ReadWord(p.passwordFile)
		if err != nil {
			return op.BadField("--chain-password-file", "%v", err)
		}
		if password == "" || strings.ContainsAny(password, "\r\n") {
			return op.BadField("--chain-password-file", "%s must hold the password, on one line", p.passwordFile)
		}
		c.Password = password
	}
	return nil
}

// checkReplication keeps real money off a hub of one machine by default. No backup holds the forwards since it was taken.
func (p *plan) checkReplication(network string) error {
	switch {
	case p.lone && p.machines != 1:
		return op.BadField("--lone-hub", "is only for one machine")
	case p.hub && !p.lone && p.machines == 1 && network != consensus.Regtest.Name:
		return op.BadField("--machines", "must be at least %d for a hub on %s; to risk one machine all the same, use --lone-hub", config.MinMachines, network)
	}
	return nil
}

// noAddress is the value of --announce that does without a DNS name.
const noAddress = "none"

func (p *plan) announcesNothing() bool { return slices.Equal(p.announce, []string{noAddress}) }

// checkMainnetHub has the operator ask by name for a layout that some common faults can stop.
func (p *plan) checkMainnetHub(c *config.Config, listen []string) error {
	switch {
	case !p.hub || c.Consensus() != consensus.Mainnet:
	case p.machines > 1 && c.Cluster.Replicas == 0:
		return op.BadField("--machines", "must allow %d replicas on mainnet, with no majority in one zone, since with 3 a restart beside a dead machine "+
			"can stop the hub; to accept that, use --replicas 3", safeReplicas)
	case !p.announcesNothing() && !slices.ContainsFunc(slices.Concat(c.Peer.Announce, listen), node.HasDNSName):
		return op.BadField("--announce", "needs a DNS name on mainnet, such as hub.example.com:%d, or a phone that was offline cannot find "+
			"machines that are new to it; to accept that, use --announce %s", firstPeerPort, noAddress)
	}
	return nil
}

func (p *plan) perMachine(flag string, given []string, firstPort int) ([]string, error) {
	if given != nil && len(given) != p.machines {
		return nil, op.BadField(flag, "has %d addresses for %d machines", len(given), p.machines)
	}
	addrs := make([]string, p.machines)
	for i := range addrs {
		if given != nil {
			addrs[i] = strings.TrimSpace(given[i])
		} else {
			addrs[i] = loopback(firstPort + i)
		}
	}
	return addrs, nil
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkTLSHosts also trims them.
func checkTLSHosts(hosts []string) error {
	for i, host := range hosts {
		hosts[i] = strings.TrimSpace(host)
		if net.ParseIP(hosts[i]) == nil && !hostName.MatchString(hosts[i]) {
			return op.BadField("--tls-host", "%q must be a host name or an IP address, with no port", host)
		}
	}
	return nil
}
