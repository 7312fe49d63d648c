package phone

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/backup"
)

// Network is a Bitcoin network. A node stays on the one that it was created for.
type Network string

// The networks.
const (
	Regtest Network = "regtest"
	Signet  Network = "signet"
	Mainnet Network = "mainnet"
)

// Chain is a Bitcoin network, and either the JSON-RPC server of a node on it or some Electrum servers.
type Chain struct {
	URL, User, Password string
	// Fees is "estimatesmartfee" (bitcoind, and the default), "estimatefee" (btcd), or a rate in sat/vB.
	Fees string
	// Network is Regtest if empty.
	Network Network
	// SignetChallenge, in hex, names another signet than the default one.
	SignetChallenge string
	// CookieFile is the absolute path of bitcoind's cookie, in place of User and Password.
	CookieFile string
	// TrustedLink allows plain HTTP, outside regtest, to a server that has no loopback or private IP address.
	TrustedLink bool
	// Electrum, in place of URL, makes a light phone. It lists servers that the hub's operator does not control, and HubElectrum
	// any that it does. Each is ssl://HOST:PORT, followed for a self-signed certificate by # and its SHA-256 fingerprint.
	Electrum, HubElectrum []string
	// Vault, as KEY@HOST:PORT, keeps the node's encrypted state, so that [RestoreFromVault] can bring back its open channels.
	// On mainnet it must be set, if only to [None],
	// except in a restore from a vault or a backup, which keeps the tower that the wallet had. VaultToken is from the vault's operator, and enrols a new wallet.
	Vault, VaultToken string
	// Tower, as KEY@HOST:PORT, punishes and claims for the node while that is off. On mainnet it must be set, if only to [None].
	// TowerToken is from the tower's operator, and enrols each new channel.
	Tower, TowerToken string
}

// None declines a service by name.
const None = config.Declined

func (chain Chain) settings() (*config.Config, error) {
	c := chain.config()
	return c, c.CheckNew()
}

func (chain Chain) config() *config.Config {
	c := config.DefaultOn(strings.TrimSpace(string(cmp.Or(chain.Network, Regtest))), config.Phone)
	c.SignetChallenge = chain.SignetChallenge
	c.Chain.URL, c.Chain.User, c.Chain.Password, c.Chain.CookieFile = chain.URL, chain.User, chain.Password, chain.CookieFile
	c.Chain.Fees, c.Chain.TrustedLink = cmp.Or(chain.Fees, c.Chain.Fees), chain.TrustedLink
	c.Chain.Electrum, c.Chain.HubElectrum = slices.Clone(chain.Electrum), slices.Clone(chain.HubElectrum)
	c.Vault = config.Keeper{Address: chain.Vault, Token: chain.VaultToken}
	c.Tower = config.Keeper{Address: chain.Tower, Token: chain.TowerToken}
	c.Trim()
	return c
}

// Create makes a new node in dir, which must be empty or absent. The program `spliced`
// can run it too. Have the user keep a copy of the file "seed" in it.
// That file is not encrypted, so on mainnet use [CreateEncrypted] or [CreateWith].
func Create(dir string, chain Chain) error {
	c, err := chain.settings()
	if err != nil {
		return err
	}
	if Network(c.Network) == Mainnet {
		return errors.New("a seed for mainnet is not stored unencrypted; use CreateEncrypted, or CreateWith")
	}
	return config.Dir(dir).CreateBrief(c, config.NewSecrets(c.Consensus()))
}

// CreateWith is Create for a new secret that the app keeps. It is written nowhere, so start the node with
// [StartWith]. One that has been used before needs [Restore]. If the first start finds signs of such use, it restores the node itself.
// A Bitcoin node can show no such sign. So unless this process has made the phrase, a phone with one is restored from the phrase's
// birthday, or if there is none, has an incomplete balance until [DismissUnread].
func CreateWith[S Secret](dir string, chain Chain, secret S) error {
	c, secrets, err := prepare(chain, secret)
	if err != nil {
		return err
	}
	phrase, worded := any(secret).(Phrase)
	_, isNew := unused.Load(digestOf(phrase.Words))
	secrets.Unvouched = worded && !isNew
	if err := config.Dir(dir).CreateBrief(c, secrets); err != nil {
		return err
	}
	unused.Delete(digestOf(phrase.Words))
	return nil
}

// Restore is CreateWith for the secret of a node whose directory is lost. Its old channels close. The node reads the chain from
// a height before its first coin or channel. If that is zero, Restore asks the chain server for the height of the phrase's birthday.
// With no birthday, or on regtest, the node reads from the start. A height is lowered if the chain servers show that it may be too high.
// If they are out of reach, the first start needs one, and checks it then. A wallet that has a vault needs [RestoreFromVault].
func Restore[S Secret](dir string, chain Chain, secret S, height int32) error {
	c, secrets, err := prepare(chain, secret)
	if err != nil {
		return err
	}
	c.Wallet.RestoreHeight = int64(height)
	from, unchecked, err := machine.RestoreHeight(context.Background(), c, secrets.Seed)
	c.SetRestoreHeight(from, unchecked)
	if err := cmp.Or(err, c.Check()); err != nil {
		return err
	}
	return createFenced(dir, c, secrets)
}

// createFenced supersedes the old device at any vault that the settings name.
func createFenced(dir string, c *config.Config, secrets config.Secrets) error {
	if err := config.Dir(dir).CheckUnused(); err != nil {
		return err
	}
	if err := machine.FenceVault(context.Background(), c, &secrets); err != nil {
		return err
	}
	return config.Dir(dir).CreateBrief(c, secrets)
}

// RestoreBackup is Restore from a file that the method Backup wrote. That also brings back the node's history, and lets it
// punish commitments that were revoked by then. Its old channels close once the app calls Recover.
func RestoreBackup[S Secret](dir string, chain Chain, secret S, file string) error {
	c, secrets, err := prepareWith(chain, secret, (*config.Config).CheckRestored)
	if err != nil {
		return err
	}
	verified, err := backup.Verify(file, secrets.Seed.Ring(c.Consensus()))
	if err != nil {
		return err
	}
	if verified.Hub || verified.Shards != 1 {
		return errors.New("the backup is not a phone's")
	}
	secrets.Backup = verified.Groups
	return createFenced(dir, c, secrets)
}

// prepare checks what is to be written for a secret that the app keeps.
func prepare[S Secret](chain Chain, secret S) (*config.Config, config.Secrets, error) {
	return prepareWith(chain, secret, (*config.Config).CheckNew)
}

func prepareWith[S Secret](chain Chain, secret S, check func(*config.Config) error) (*config.Config, config.Secrets, error) {
	c := chain.config()
	root, err := rootOf(secret)
	secrets := config.NewSecrets(c.Consensus())
	secrets.Seed, secrets.KeptElsewhere = root, true
	return c, secrets, cmp.Or(err, keys.CheckRoot(root, c.Consensus()), check(c))
}
