package config

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/chain/electrum"
)

// maxElectrum bounds a light phone's servers. Each costs it the same traffic.
const maxElectrum = 8

// Light reports whether the node reads the chain through Electrum servers, and not from a Bitcoin node.
func (c Chain) Light() bool { return len(c.Electrum)+len(c.HubElectrum) > 0 }

// ElectrumServers returns a light phone's, the independent ones first.
func (c *Config) ElectrumServers() ([]electrum.Server, error) {
	var servers []electrum.Server
	public := c.Consensus().Public()
	for i, text := range slices.Concat(c.Chain.Electrum, c.Chain.HubElectrum) {
		s, err := electrum.ParseServer(text)
		s.Independent = i < len(c.Chain.Electrum)
		key := fmt.Sprintf("chain.electrum[%d]", i)
		if !s.Independent {
			key = fmt.Sprintf("chain.hub_electrum[%d]", i-len(c.Chain.Electrum))
		}
		err = cmp.Or(
			expect(err == nil, key, "%v", err),
			expect(s.TLS || !public || c.Chain.TrustedLink || IsLoopback(s.Host()), key,
				"must use ssl:// or a loopback address; if nobody else can read or alter that traffic, set chain.trusted_link"),
			expect(!slices.ContainsFunc(servers, func(other electrum.Server) bool { return other.Addr == s.Addr }), key, "names %s a second time", s.Addr),
		)
		if err != nil {
			return nil, err
		}
		servers = append(servers, s)
	}
	return servers, nil
}

func (c *Config) checkLight() error {
	if !c.Chain.Light() {
		return nil
	}
	servers, err := c.ElectrumServers()
	noURL := c.Chain.URL == "" || c.Chain.URL == DefaultOn(c.Network, c.Role).Chain.URL
	return cmp.Or(
		err,
		expect(len(c.Chain.Electrum) > 0, "chain.electrum", "must name a server that the hub's operator does not run, or the hub could hide its own cheating"),
		expect(len(servers) <= maxElectrum, "chain.electrum", "there are %d servers, and the limit is %d", len(servers), maxElectrum),
		expect(c.Role == Phone && c.Shards == 1 && len(c.Cluster.Machines) <= 1 && len(c.Named().Routing()) == 0, "chain.electrum",
			"is only for a phone with one machine, one shard and no routing peer; any other node needs a Bitcoin node"),
		expect(noURL && c.Chain.User+c.Chain.Password+c.Chain.CookieFile == "" && len(c.Chain.Fallbacks) == 0, "chain.electrum",
			"cannot be used with a Bitcoin node's url, user, password, cookie_file or fallback"),
	)
}
