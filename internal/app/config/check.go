package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	// maxMembers keeps a settlement within the weight that relays.
	maxMembers = 300
	// minAnchorReserve keeps each of its coins large enough to pay for something.
	minAnchorReserve = 80_000
	// minFeeBudget pays for the hub's own input and change.
	minFeeBudget = 1_000
	// maxHold is about one block, of the few that a held payment has to spare.
	maxHold = 10 * time.Minute
)

// Check returns an error that names the first setting that is wrong.
func (c *Config) Check() error {
	_, knownLevel := logLevels[c.LogLevel]
	_, networkErr := c.network()
	return cmp.Or(
		networkErr,
		expect(c.Role == Hub || c.Role == Phone, "role", "is %q, but must be %q or %q", c.Role, Hub, Phone),
		within("shards", c.Shards, 1, ln.MaxShards),
		expect(knownLevel, "log_level", "is %q, but must be debug, info, warn or error", c.LogLevel),
		expect(c.StateDir == "" || filepath.IsAbs(c.StateDir), "state_dir", "is %q, but must be an absolute path", c.StateDir),
		c.API.check(),
		c.Peer.check(),
		c.Peer.checkAnnouncement(),
		c.Chain.check(c.Consensus()),
		c.Wallet.check(),
		within("forwarding.base_fee_msat", c.Forwarding.BaseFeeMsat, 0, math.MaxUint32),
		within("forwarding.fee_ppm", c.Forwarding.FeePPM, 0, 1_000_000),
		within("forwarding.expiry_delta_blocks", c.Forwarding.ExpiryDeltaBlocks, risk.MinExpiryDelta, 1008),
		c.Forwarding.checkHold(),
		expect(!c.Forwarding.Enable || !c.Forwarding.Refuse, "forwarding.enable", "contradicts forwarding.refuse"),
		expect(!c.Forwarding.Enable || c.Role == Hub || c.Peer.AlwaysOn && c.Wallet.AnchorReserveSat > 0,
			"forwarding.enable", "needs peer.always_on and wallet.anchor_reserve_sat, to enforce what the node passes on"),
		c.Trampoline.check(),
		c.Accept.check(),
		c.Risk.check(),
		c.checkNamed(),
		c.Settlement.check(),
		c.Liquidity.check(c.Role),
		c.History.check(),
		c.LNURL.check(),
		c.Vault.check("vault"),
		c.checkTower(),
		c.checkTreasury(),
		c.checkCold(),
		c.checkCluster(),
		c.checkLight(),
	)
}

// CheckChain is Check for a program that uses only the network and the chain server.
func (c *Config) CheckChain() error {
	_, err := c.network()
	return cmp.Or(err, c.Chain.check(c.Consensus()))
}

func expect(ok bool, key, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...))
}

func within[N int | int64](key string, value, least, most N) error {
	return expect(value >= least && value <= most, key, "is %d, but must be from %d to %d", value, least, most)
}

func (p Period) check(key string, least time.Duration) error {
	return expect(p.Duration() >= least, key, "is %q, but must be a time of at least %v with its unit, such as \"90s\" or \"1h\"", p, least)
}

func checkAddr(key, addr string) error {
	_, port, err := net.SplitHostPort(addr)
	number, portErr := strconv.ParseUint(port, 10, 16)
	return expect(cmp.Or(err, portErr) == nil && number != 0, key, "is %q, but must be HOST:PORT", addr)
}

// checkReachable is for an address that others dial, where a wildcard means nothing.
func checkReachable(key, addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	ip, _ := netip.ParseAddr(host)
	return cmp.Or(checkAddr(key, addr), expect(host != "" && !ip.IsUnspecified(), key, "is %q, but must name a host that others can dial", addr))
}

// IsLoopback reports whether traffic to host stays on this machine. It looks up no names.
func IsLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

func (a API) check() error {
	host, _, _ := net.SplitHostPort(a.Listen)
	return cmp.Or(
		checkAddr("api.listen", a.Listen),
		expect(a.TLSCert == "" || a.TLSKey != "", "api.tls_key", "is required with api.tls_cert"),
		expect(a.TLSKey == "" || a.TLSCert != "", "api.tls_cert", "is required with api.tls_key"),
		expect(IsLoopback(host) || a.TLSCert != "", "api.listen",
			"%q is not a loopback address, so it needs api.tls_cert and api.tls_key", a.Listen),
	)
}

func (p Peer) check() error {
	if p.Onions != node.AutoOnions && p.Onions != node.FullOnions && p.Onions != node.ShortOnions {
		return fmt.Errorf("peer.onions: is %q, but must be auto, full or short", p.Onions)
	}
	if p.Listen == "" {
		return nil
	}
	return checkAddr("peer.listen", p.Listen)
}

func (w Wallet) check() error {
	return cmp.Or(
		expect(w.AnchorReserveSat == 0 || w.AnchorReserveSat >= minAnchorReserve && w.AnchorReserveSat <= int64(ln.MaxMoney),
			"wallet.anchor_reserve_sat", "is %d, but must be 0, or from %d to 21 million bitcoin", w.AnchorReserveSat, minAnchorReserve),
		within("wallet.restore_height", w.RestoreHeight, 0, math.MaxInt32),
	)
}

func (f Forwarding) checkHold() error { return f.HoldFor.checkWait("forwarding.hold_for", maxHold) }

// checkWait allows Never, or from a second to most.
func (p Period) checkWait(key string, most time.Duration) error {
	if p == Never {
		return nil
	}
	return cmp.Or(p.check(key, time.Second), expect(p.Duration() <= most, key, "is %q, but must be at most %v", p, most))
}

func (s Settlement) check() error {
	err := cmp.Or(
		s.WaitFor.checkWait("settlement.wait_for", splice.MaxWait),
		within("settlement.max_members", s.MaxMembers, 1, maxMembers),
		within("settlement.fee_budget_sat", s.FeeBudgetSat, minFeeBudget, int64(ln.MaxMoney)),
		within("settlement.deadline_blocks", s.DeadlineBlocks, 0, 1008),
	)
	if err != nil || s.Every == Never {
		return err
	}
	return s.Every.check("settlement.every", time.Second)
}
