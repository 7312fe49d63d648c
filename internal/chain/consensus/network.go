// Package consensus has the rules of Bitcoin that a node can check without the UTXO set: proof of work, difficulty
// and timestamps for a chain of headers, and a signet's block signatures. It does no I/O, so it serves any kind of chain server.
package consensus

import (
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// Network is a Bitcoin network that a node can run on. It is immutable.
type Network struct {
	*chaincfg.Params
	// Challenge is the script that a signet's blocks must satisfy. All signets have the same genesis block, so only this tells them apart.
	Challenge []byte
	// RPCPort is bitcoind's default.
	RPCPort int
	// MinHeight is a height that the chain is known to have passed.
	MinHeight int32
	// MaxTarget, if set, is the easiest target that is believed of a recent header. It is what makes a chain
	// of headers costly to forge although it does not begin at the genesis block.
	MaxTarget *big.Int
	// SegwitBy is a date by which segwit was active. Before it, miners made witness commitments in blocks that had no witness.
	SegwitBy time.Time
}

// The networks that have a name.
var (
	Regtest = &Network{Params: &chaincfg.RegressionNetParams, RPCPort: 18443}
	Signet  = &Network{Params: &chaincfg.SigNetParams, Challenge: chaincfg.DefaultSignetChallenge, RPCPort: 38332}
	// Mainnet's MaxTarget is a difficulty of 2^44, which is a fifth of that at MinHeight.
	Mainnet = &Network{
		Params: &chaincfg.MainNetParams, RPCPort: 8332, SegwitBy: time.Date(2017, time.August, 25, 0, 0, 0, 0, time.UTC),
		MinHeight: 840_000, MaxTarget: new(big.Int).Lsh(big.NewInt(0xffff), 208-44),
	}
)

// Named returns the network with that name, or nil.
func Named(name string) *Network {
	for _, n := range []*Network{Regtest, Signet, Mainnet} {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// CustomSignet returns the signet with the given challenge.
func CustomSignet(challenge []byte) (*Network, error) {
	if _, err := txscript.DisasmString(challenge); err != nil || len(challenge) == 0 || len(challenge) > txscript.MaxScriptSize {
		return nil, errors.New("it is not a script")
	}
	return &Network{Params: new(chaincfg.CustomSignetParams(challenge, nil)), Challenge: challenge, RPCPort: Signet.RPCPort}, nil
}

// Public reports whether blocks are hard to make. On regtest anybody can make any chain, so its headers prove nothing.
func (n *Network) Public() bool { return n.Name != Regtest.Name }

// Costly reports whether a false header would take real work. On a signet only its block is hard to make.
func (n *Network) Costly() bool { return n.MaxTarget != nil }

// ID differs between any two networks. Keys are derived from it, so it must never change.
func (n *Network) ID() string {
	if n.Challenge != nil {
		return fmt.Sprintf("%s/%x", n.Name, n.Challenge)
	}
	return n.Name
}
