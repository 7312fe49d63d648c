package config

import (
	"cmp"
	"encoding/hex"
	"fmt"

	"harborlane.example/spliced/internal/chain/consensus"
)

// publicPhonePoll is a small part of the time between real blocks, and costs a phone about 12 MB a day.
const publicPhonePoll Period = "10s"

// DefaultOn is Default for the network with the given name. Check refuses a name that is unknown.
func DefaultOn(network string, role Role) *Config {
	c := Default(role)
	c.Network = network
	if n := c.Consensus(); n.Public() {
		c.Chain.URL = fmt.Sprint("http://127.0.0.1:", n.RPCPort)
		if role == Phone {
			c.Chain.Poll = publicPhonePoll
		}
	}
	return c
}

// Consensus returns the network of settings that have passed Check.
func (c *Config) Consensus() *consensus.Network {
	network, _ := c.network()
	return cmp.Or(network, consensus.Regtest)
}

func (c *Config) network() (*consensus.Network, error) {
	network := consensus.Named(c.Network)
	switch {
	case network == nil:
		return nil, expect(false, "network", `is %q, but must be "regtest", "signet" or "mainnet"`, c.Network)
	case c.SignetChallenge == "":
		return network, nil
	case network != consensus.Signet:
		return nil, expect(false, "signet_challenge", "is only for a signet")
	}
	challenge, hexErr := hex.DecodeString(c.SignetChallenge)
	network, err := consensus.CustomSignet(challenge)
	return network, expect(hexErr == nil && err == nil, "signet_challenge", "must be a script in hex, as bitcoind's -signetchallenge is")
}
