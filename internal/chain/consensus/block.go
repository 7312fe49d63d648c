package consensus

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// CheckBlock checks a block's proof of work, that its header commits to exactly these transactions and witnesses, and on a signet its signature.
func (n *Network) CheckBlock(msg *wire.MsgBlock) error {
	// Besides the Merkle root, this rules out the two ways in which other transactions can have the same root: a
	// repeated tail, and inner nodes of the tree that pose as transactions, of which the first is no coinbase.
	block := btcutil.NewBlock(msg)
	if err := blockchain.CheckBlockSanity(block, n.PowLimit, blockClock{now: msg.Header.Timestamp}); err != nil {
		return err
	}
	beforeSegwit := msg.Header.Timestamp.Before(n.SegwitBy) && !slices.ContainsFunc(msg.Transactions, (*wire.MsgTx).HasWitness)
	if err := blockchain.ValidateWitnessCommitment(block); err != nil && !beforeSegwit {
		return err
	}
	return n.checkSignature(msg)
}

// blockClock stands at a block's own date. Whether that is too late is for Headers to say.
type blockClock struct {
	blockchain.MedianTimeSource
	now time.Time
}

func (c blockClock) AdjustedTime() time.Time { return c.now }

// CheckHeight checks the height that a block's coinbase states, as in BIP 34.
func (n *Network) CheckHeight(coinbase *wire.MsgTx, height int32) error {
	if height < n.BIP0034Height {
		return nil
	}
	return blockchain.CheckSerializedHeight(btcutil.NewTx(coinbase), height)
}

// MerkleRoot returns that of a block with these transactions, or zero if there are none.
func MerkleRoot(ids []chainhash.Hash) chainhash.Hash {
	if len(ids) == 0 {
		return chainhash.Hash{}
	}
	for len(ids) > 1 {
		ids = levelAbove(ids)
	}
	return ids[0]
}

func levelAbove(level []chainhash.Hash) (above []chainhash.Hash) {
	for pair := range slices.Chunk(level, 2) {
		above = append(above, blockchain.HashMerkleBranches(&pair[0], &pair[len(pair)-1]))
	}
	return above
}
