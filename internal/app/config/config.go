// Package config reads and writes a node's directory: its settings, its secrets, and the record
// of whose data it holds.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/money/risk"
)

// Role is what a node is for.
type Role string

// The roles. Both run the same code, but only a hub coordinates settlements.
const (
	Hub   Role = "hub"
	Phone Role = "phone"
)

// Config is the settings of one machine of a node.
type Config struct {
	// heightUnchecked is no setting. It goes into the note of a new directory.
	heightUnchecked bool

	Network    string     `toml:"network"`
	Role       Role       `toml:"role"`
	Shards     int        `toml:"shards"`
	AutoSplit  bool       `toml:"auto_split"`
	LogLevel   string     `toml:"log_level"`
	StateDir   string     `toml:"state_dir"`
	API        API        `toml:"api"`
	Peer       Peer       `toml:"peer"`
	Chain      Chain      `toml:"chain"`
	Wallet     Wallet     `toml:"wallet"`
	Forwarding Forwarding `toml:"forwarding"`
	Trampoline Trampoline `toml:"trampoline"`
	Accept     Accept     `toml:"accept"`
	Risk       Risk       `toml:"risk"`
	Settlement Settlement `toml:"settlement"`
	Liquidity  Liquidity  `toml:"liquidity"`
	History    History    `toml:"history"`
	Treasury   Treasury   `toml:"treasury"`
	LNURL      LNURL      `toml:"lnurl"`
	Vault      Keeper     `toml:"vault"`
	Tower      Keeper     `toml:"tower"`
	Cluster    Cluster    `toml:"cluster"`

	NamedPeers []NamedPeer `toml:"named_peer"`
	// SignetChallenge, in hex, names another signet than the default one.
	SignetChallenge string `toml:"signet_challenge"`

	formerDelta uint16
}

// API says how the API is served.
type API struct {
	Listen  string `toml:"listen"`
	TLSCert string `toml:"tls_cert"`
	TLSKey  string `toml:"tls_key"`
	// RequireHistory keeps any caller from paying twice after a restore. It is off because callers of 0.5.0 send no
	// history. Turn it on once all of them do. See journal/history-id.md.
	RequireHistory bool `toml:"require_history"`
}

// Peer says where Lightning peers connect. An empty Listen means that the node only dials.
type Peer struct {
	Listen string      `toml:"listen"`
	Onions node.Onions `toml:"onions"`
	// AlwaysOn halves the signatures of a server's payments. It is off because a phone that is suspended
	// without notice would more often have to be woken. See journal/staying.md.
	AlwaysOn bool `toml:"always_on"`
	// Alias and Announce go into the node_announcement of a hub with routing peers. Phones are told any DNS name in Announce.
	Alias    string   `toml:"alias"`
	Announce []string `toml:"announce"`
	// StandardOnly lets a node stand in for another implementation in a test. It is off because the node then
	// lacks settlements and the claim window. See journal/public-channels.md.
	StandardOnly bool `toml:"standard_only"`
}

// Wallet is about the node's money on chain.
type Wallet struct {
	AnchorReserveSat int64 `toml:"anchor_reserve_sat"`
	// RestoreHeight is 0 unless the node was restored from its seed.
	RestoreHeight int64 `toml:"restore_height"`
	// AllowedAddresses, if there are any, are the only ones that a call can have the node pay on chain.
	AllowedAddresses []string `toml:"allowed_addresses"`
}

// Forwarding is what the node charges to forward a payment.
type Forwarding struct {
	BaseFeeMsat       int64 `toml:"base_fee_msat"`
	FeePPM            int64 `toml:"fee_ppm"`
	ExpiryDeltaBlocks int64 `toml:"expiry_delta_blocks"`
	// HoldFor is how long a payment waits for a peer that is offline.
	HoldFor Period `toml:"hold_for"`
	// StrictExpiryDelta ends the grace for a lower former delta, at the cost of a retry for invoices that name it.
	StrictExpiryDelta bool `toml:"strict_expiry_delta"`
	// Enable has a server that is no hub forward. Refuse has even a hub forward nothing.
	Enable bool `toml:"enable"`
	Refuse bool `toml:"refuse"`
}

// Forwards reports whether the node takes new forwards. Only a hub takes their risks unasked.
func (c *Config) Forwards() bool {
	return !c.Forwarding.Refuse && (c.Role == Hub || c.Forwarding.Enable)
}

// Hold returns HoldFor as node.Config takes it, which is negative for Never.
func (f Forwarding) Hold() time.Duration { return cmp.Or(f.HoldFor.Duration(), -1) }

// Settlement says when a hub settles, and how much at once.
type Settlement struct {
	Every          Period `toml:"every"`
	WaitFor        Period `toml:"wait_for"`
	MaxMembers     int    `toml:"max_members"`
	FeeBudgetSat   int64  `toml:"fee_budget_sat"`
	DeadlineBlocks int    `toml:"deadline_blocks"`
}

// Wait returns WaitFor as node.Config takes it, which is negative for Never.
func (s Settlement) Wait() time.Duration { return cmp.Or(s.WaitFor.Duration(), -1) }

// Period is a length of time with its unit, such as "90s". It is kept as text so that a bare
// number is refused by name, not read as nanoseconds.
type Period string

// Never turns a timer off.
const Never Period = "never"

// Duration is zero for Never, and for a Period that Check would refuse.
func (p Period) Duration() time.Duration {
	d, _ := time.ParseDuration(string(p))
	return d
}

// Default returns the settings that a file for the given role leaves out, on regtest.
func Default(role Role) *Config {
	c := &Config{
		Network: consensus.Regtest.Name, Role: role, Shards: 1, AutoSplit: true, LogLevel: "info",
		API:        API{Listen: "127.0.0.1:9835"},
		Peer:       Peer{Onions: node.AutoOnions, Announce: []string{}},
		Chain:      Chain{URL: "http://127.0.0.1:18443", Fees: "estimatesmartfee", Poll: "250ms", MaxTipAge: Auto},
		Forwarding: Forwarding{BaseFeeMsat: 1000, FeePPM: 100, ExpiryDeltaBlocks: risk.DefaultExpiryDelta, HoldFor: Never},
		Trampoline: defaultTrampoline,
		History:    defaultHistory,
		Treasury:   defaultTreasury,
		Accept:     Accept{Opens: true, OpensFrom: []string{}, StandardSplices: true},
		Risk:       Risk{StrangerLimitSat: int64(risk.DefaultStrangerLimit), PayeeLimitSat: int64(risk.DefaultPayeeLimit), RenewAfterHTLCs: shard.DefaultRenewAfter},
		Settlement: Settlement{Every: "1h", WaitFor: Period(node.DefaultHold.String()), MaxMembers: maxMembers, FeeBudgetSat: 2_000_000, DeadlineBlocks: 6},
		Liquidity:  Liquidity{MinFeeMsat: 2_000_000, FeePPM: 10_000, MaxAmountSat: 2_000_000, SpareSat: 200_000, MaxUnpaid: 480},
	}
	if role == Hub {
		c.Shards, c.Peer.Listen = 48, "127.0.0.1:9735"
		c.Wallet.AnchorReserveSat = 2_000_000
		c.Forwarding.HoldFor = Period(node.DefaultHold.String())
	}
	return c
}

// Parse reads the text of a config file, and checks it.
func Parse(data []byte) (*Config, error) {
	// The other defaults depend on the network and the role, so those are read first.
	first := &Config{Role: Phone}
	if err := decodeTOML(data, first); err != nil {
		return nil, err
	}
	// One key is required, so that a file which was emptied by accident does not pass for a phone's.
	if first.Network == "" {
		return nil, errors.New("network: is required")
	}
	first.Trim()
	c := DefaultOn(first.Network, first.Role)
	if err := decodeTOML(data, c); err != nil {
		return nil, err
	}
	c.Trim()
	c.dropOldDefault(data)
	return c, c.Check()
}

// Trim drops the spaces that come with a pasted value. A password may really have them.
func (c *Config) Trim() {
	values := []*string{
		&c.Network, &c.LogLevel, &c.StateDir, &c.API.Listen, &c.API.TLSCert, &c.API.TLSKey, &c.Peer.Listen, &c.Chain.URL, &c.Chain.User, &c.Chain.Fees,
		(*string)(&c.Role), (*string)(&c.Peer.Onions), (*string)(&c.Chain.Poll), (*string)(&c.Forwarding.HoldFor), (*string)(&c.Settlement.Every),
		(*string)(&c.Settlement.WaitFor),
	}
	values = append(values, (*string)(&c.Chain.MaxTipAge), &c.SignetChallenge, &c.Chain.CookieFile, &c.Vault.Address, &c.Vault.Token, &c.Tower.Address, &c.Tower.Token)
	for _, servers := range [][]string{c.Chain.Electrum, c.Chain.HubElectrum} {
		for i := range servers {
			values = append(values, &servers[i])
		}
	}
	for i := range c.Chain.Fallbacks {
		values = append(values, &c.Chain.Fallbacks[i].URL, &c.Chain.Fallbacks[i].User, &c.Chain.Fallbacks[i].CookieFile)
	}
	for i := range c.Cluster.Machines {
		values = append(values, &c.Cluster.Machines[i].Mesh, &c.Cluster.Machines[i].Peer, &c.Cluster.Machines[i].Zone)
	}
	for _, p := range c.NamedPeers {
		for i := range p.Addresses {
			values = append(values, &p.Addresses[i])
		}
	}
	for _, value := range values {
		*value = strings.TrimSpace(*value)
	}
}

// plainText undoes what Windows editors add: a byte order mark, and the UTF-16 that it announces.
func plainText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// goField is the part of the decoder's errors that means nothing to an operator.
var goField = regexp.MustCompile(`struct field \S+ of type `)

// runeAt returns the character at a position, or zero. The decoder itself names only its first byte.
func runeAt(data []byte, line, column int) rune {
	lines := bytes.Split(data, []byte("\n"))
	if line > len(lines) || column > len(lines[line-1]) {
		return 0
	}
	r, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return r
}

// decodeTOML is strict, and its errors name the line and the key but quote no value, since one is
// a password.
func decodeTOML(data []byte, into any) error {
	data, err := plainText(data)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		cause := goField.ReplaceAllString(strings.TrimPrefix(bad.Error(), "toml: "), "")
		if r := runeAt(data, line, column); r > utf8.RuneSelf {
			cause = fmt.Sprintf("has %#U, which may have come with pasted text; retype it", r)
		}
		if key := bad.Key(); len(key) > 0 {
			cause = strings.Join(key, ".") + ": " + cause
		}
		return fmt.Errorf("line %d: %s", line, cause)
	}
	return err
}

// Policy returns the forwarding terms.
func (c *Config) Policy() ln.Policy {
	f := c.Forwarding
	return ln.Policy{BaseFee: ln.Msat(f.BaseFeeMsat), FeePPM: uint32(f.FeePPM), ExpiryDelta: uint16(f.ExpiryDeltaBlocks)}
}

var logLevels = map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

// Level returns the least level that is logged.
func (c *Config) Level() slog.Level { return logLevels[c.LogLevel] }
