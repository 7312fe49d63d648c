package chaintest

import (
	"time"

	"harborlane.example/spliced/internal/chain/consensus"
)

// Period is that of a Miniature.
const Period = 20

// Miniature returns a public network whose blocks are quick to mine: it begins at regtest's genesis block and target,
// and adjusts the target every Period blocks.
func Miniature(of *consensus.Network) *consensus.Network {
	n, easy := &consensus.Network{Params: new(*of.Params), Challenge: of.Challenge}, consensus.Regtest
	n.GenesisBlock, n.GenesisHash, n.PowLimit, n.PowLimitBits = easy.GenesisBlock, easy.GenesisHash, easy.PowLimit, easy.PowLimitBits
	n.TargetTimespan, n.BIP0034Height = Period*10*time.Minute, 1
	return n
}
