package config

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"time"
)

// maxFallbacks bounds the servers that a machine polls besides its first.
const maxFallbacks = 8

// Auto leaves a Period to the node.
const Auto Period = "auto"

// Chain says how to reach a Bitcoin node.
type Chain struct {
	URL      string `toml:"url"`
	User     string `toml:"user"`
	Password string `toml:"password"`
	Fees     string `toml:"fees"`
	Poll     Period `toml:"poll"`
	// MaxTipAge is how old the newest block may be before the server is taken to have stalled.
	MaxTipAge Period     `toml:"max_tip_age"`
	Fallbacks []Fallback `toml:"fallback"`
}

// Fallback is a server that takes over from one that fails or falls behind.
type Fallback struct {
	URL      string `toml:"url"`
	User     string `toml:"user"`
	Password string `toml:"password"`
}

func (c Chain) check() error {
	rate, _ := strconv.ParseFloat(c.Fees, 64)
	err := cmp.Or(
		checkServer("chain", c.URL),
		expect(c.Fees == "estimatesmartfee" || c.Fees == "estimatefee" || (rate >= 1 && rate <= 10_000), "chain.fees",
			`is %q, but must be "estimatesmartfee", "estimatefee" or a rate from "1" to "10000" sat/vB`, c.Fees),
		c.Poll.check("chain.poll", 10*time.Millisecond),
		expect(c.MaxTipAge == Auto || c.MaxTipAge == Never || c.MaxTipAge.Duration() >= time.Second, "chain.max_tip_age",
			`is %q, but must be "auto", "never" or a time of at least 1s with its unit, such as "2h"`, c.MaxTipAge),
		expect(len(c.Fallbacks) <= maxFallbacks, "chain.fallback", "there are %d, and the limit is %d", len(c.Fallbacks), maxFallbacks),
	)
	for i, f := range c.Fallbacks {
		err = cmp.Or(err, checkServer(fmt.Sprintf("chain.fallback[%d]", i), f.URL))
	}
	return err
}

func checkServer(table, address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return expect(false, table+".url", "must look like http://HOST:PORT")
	}
	return expect(u.User == nil, table+".url", "must hold no credentials; use %s.user and %[1]s.password", table)
}
