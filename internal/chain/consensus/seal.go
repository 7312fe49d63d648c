package consensus

import (
	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Seal is as much of a signet's block as proves its signature and its height.
type Seal struct {
	Header   wire.BlockHeader
	Coinbase *wire.MsgTx
	// Branch leads from the coinbase to the Merkle root.
	Branch []chainhash.Hash
}

// NewSeal takes a block that has a coinbase.
func NewSeal(block *wire.MsgBlock) *Seal {
	seal := &Seal{Header: block.Header, Coinbase: block.Transactions[0]}
	level, _ := block.TxHashes() // It never fails.
	for len(level) > 1 {
		seal.Branch, level = append(seal.Branch, level[1]), levelAbove(level)
	}
	return seal
}

func (s *Seal) rootWith(coinbase *wire.MsgTx) chainhash.Hash {
	node := coinbase.TxHash()
	for i := range s.Branch {
		node = blockchain.HashMerkleBranches(&node, &s.Branch[i])
	}
	return node
}

// Binds reports whether a Seal's solution holds for its own block, and not for another. Anybody can solve a challenge such as OP_TRUE.
func (n *Network) Binds(seal *Seal) bool {
	solved := func(s *Seal) bool {
		tx, err := n.signetSpend(s)
		return err == nil && n.solves(tx)
	}
	other := *seal
	other.Header.PrevBlock[0]++
	return n.Challenge != nil && solved(seal) && !solved(&other)
}

// SealedHeight returns the height of a new block that the signers have made, or zero unless that is at least least.
func (h *Headers) SealedHeight(seal *Seal, least int32) int32 {
	if h == nil || !blockchain.IsCoinBaseTx(seal.Coinbase) {
		return 0
	}
	height, err := blockchain.ExtractCoinbaseHeight(btcutil.NewTx(seal.Coinbase))
	// The date rules out a longer chain that the same signers have abandoned.
	if err != nil || height < least || seal.Header.Timestamp.Unix() <= h.medianTime() ||
		seal.rootWith(seal.Coinbase) != seal.Header.MerkleRoot || h.network.checkWork(&seal.Header) != nil || !h.network.Binds(seal) {
		return 0
	}
	return height
}
