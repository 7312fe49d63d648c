package chain

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Whatever is asked for by its hash is checked against that hash here. A server need not lie to give wrong bytes:
// bitcoind returns a block as it finds it on its disk.

// network has the consensus parameters of the only chain that a node runs on.
var network = &chaincfg.RegressionNetParams

var errCorrupt = errors.New("is corrupt")

func corrupt(kind string, hash chainhash.Hash, cause error) error {
	return fmt.Errorf("its copy of %s %v %w: %w", kind, hash, errCorrupt, cause)
}

// verifyBlock decodes the block with the given hash. It checks the header's proof of work, and that the header
// commits to exactly these transactions and witnesses.
func verifyBlock(hash chainhash.Hash, raw []byte) (*wire.MsgBlock, error) {
	msg := new(wire.MsgBlock)
	if err := msg.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, corrupt("block", hash, err)
	}
	if err := checkHeader(hash, &msg.Header); err != nil {
		return nil, corrupt("block", hash, err)
	}
	// Besides the Merkle root, this rules out the two ways in which other transactions can have the same root: a
	// repeated tail, and inner nodes of the tree that pose as transactions, of which the first is no coinbase.
	block := btcutil.NewBlock(msg)
	if err := blockchain.CheckBlockSanity(block, network.PowLimit, blockClock{now: msg.Header.Timestamp}); err != nil {
		return nil, corrupt("block", hash, err)
	}
	if err := blockchain.ValidateWitnessCommitment(block); err != nil {
		return nil, corrupt("block", hash, err)
	}
	return msg, nil
}

// blockClock stands at a block's own date, so that a node whose clock is slow refuses no block as too new.
type blockClock struct {
	blockchain.MedianTimeSource
	now time.Time
}

func (c blockClock) AdjustedTime() time.Time { return c.now }

// verifyHeader decodes the header with the given hash.
func verifyHeader(hash chainhash.Hash, raw []byte) (*wire.BlockHeader, error) {
	header := new(wire.BlockHeader)
	if err := header.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, corrupt("header", hash, err)
	}
	if err := checkHeader(hash, header); err != nil {
		return nil, corrupt("header", hash, err)
	}
	return header, nil
}

func checkHeader(hash chainhash.Hash, header *wire.BlockHeader) error {
	if got := header.BlockHash(); got != hash {
		return fmt.Errorf("it hashes to %v", got)
	}
	return blockchain.CheckProofOfWork(btcutil.NewBlock(&wire.MsgBlock{Header: *header}), network.PowLimit)
}

// verifyTx decodes the transaction with the given id. Nothing commits to the witnesses of one that is not in a block.
func verifyTx(id chainhash.Hash, raw []byte) (*wire.MsgTx, error) {
	tx, err := DecodeTx(raw)
	if err != nil {
		return nil, corrupt("transaction", id, err)
	}
	if got := tx.TxHash(); got != id {
		return nil, corrupt("transaction", id, fmt.Errorf("it hashes to %v", got))
	}
	return tx, nil
}
