package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/chain/consensus"
)

// maxFallbacks bounds the servers that a machine polls besides its first.
const maxFallbacks = 8

// Auto leaves a Period to the node.
const Auto Period = "auto"

// Chain says how to reach a Bitcoin node.
type Chain struct {
	URL        string `toml:"url"`
	User       string `toml:"user"`
	Password   string `toml:"password"`
	CookieFile string `toml:"cookie_file"`
	Fees       string `toml:"fees"`
	Poll       Period `toml:"poll"`
	// MaxTipAge is how old the newest block may be before the server is taken to have stalled.
	MaxTipAge Period     `toml:"max_tip_age"`
	Fallbacks []Fallback `toml:"fallback"`
	// TrustedLink allows plain HTTP to any host on a public network.
	TrustedLink bool `toml:"trusted_link"`
	// Electrum and HubElectrum replace the Bitcoin node for a light phone. The second lists the servers that its hub's operator controls.
	Electrum    []string `toml:"electrum"`
	HubElectrum []string `toml:"hub_electrum"`
}

// Fallback is a server that takes over from one that fails or falls behind.
type Fallback struct {
	URL        string `toml:"url"`
	User       string `toml:"user"`
	Password   string `toml:"password"`
	CookieFile string `toml:"cookie_file"`
}

func (c Chain) check(network *consensus.Network) error {
	needTLS := network.Public() && !c.TrustedLink
	rate, _ := strconv.ParseFloat(c.Fees, 64)
	var err error
	if !c.Light() {
		err = Fallback{c.URL, c.User, c.Password, c.CookieFile}.check("chain", needTLS)
	}
	err = cmp.Or(
		err,
		expect(c.Fees == "estimatesmartfee" || c.Fees == "estimatefee" || (rate >= 1 && rate <= 10_000), "chain.fees",
			`is %q, but must be "estimatesmartfee", "estimatefee" or a rate from "1" to "10000" sat/vB`, c.Fees),
		c.Poll.check("chain.poll", 10*time.Millisecond),
		expect(c.MaxTipAge == Auto || c.MaxTipAge == Never || c.MaxTipAge.Duration() >= time.Second, "chain.max_tip_age",
			`is %q, but must be "auto", "never" or a time of at least 1s with its unit, such as "2h"`, c.MaxTipAge),
		expect(len(c.Fallbacks) <= maxFallbacks, "chain.fallback", "there are %d, and the limit is %d", len(c.Fallbacks), maxFallbacks),
	)
	for i, f := range c.Fallbacks {
		err = cmp.Or(err, f.check(fmt.Sprintf("chain.fallback[%d]", i), needTLS))
	}
	return err
}

func (f Fallback) check(table string, needTLS bool) error {
	u, err := url.Parse(f.URL)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return expect(false, table+".url", "must look like http://HOST:PORT")
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return cmp.Or(
		expect(u.User == nil, table+".url", "must hold no credentials; use %s.user and %[1]s.password", table),
		expect(!needTLS || u.Scheme == "https" || IsLoopback(u.Hostname()) || ip.IsPrivate(), table+".url",
			"must use https, or a loopback or private IP address; if nobody else can read or alter that traffic, set chain.trusted_link"),
		expect(f.CookieFile == "" || f.User+f.Password == "", table+".cookie_file", "cannot be used with a user or password"),
		expect(f.CookieFile == "" || filepath.IsAbs(f.CookieFile), table+".cookie_file", "is %q, but must be an absolute path", f.CookieFile),
	)
}
