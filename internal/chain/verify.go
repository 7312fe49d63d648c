package chain

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Whatever is asked for by its hash is checked against that hash here. A server need not lie to give wrong bytes:
// bitcoind returns a block as it finds it on its disk.

var errCorrupt = errors.New("is corrupt")

func corrupt(kind string, hash chainhash.Hash, cause error) error {
	return fmt.Errorf("its copy of %s %v %w: %w", kind, hash, errCorrupt, cause)
}

// verifyBlock decodes the block at the given place, and checks that it is whole.
func (c *Client) verifyBlock(at Cursor, raw []byte) (*wire.MsgBlock, error) {
	msg := new(wire.MsgBlock)
	if err := msg.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, corrupt("block", at.Hash, err)
	}
	if err := c.checkHeader(at.Hash, &msg.Header); err != nil {
		return nil, corrupt("block", at.Hash, err)
	}
	if err := c.network.CheckBlock(msg); err != nil {
		return nil, corrupt("block", at.Hash, err)
	}
	if err := c.network.CheckHeight(msg.Transactions[0], at.Height); err != nil && c.network.Public() {
		return nil, corrupt("block", at.Hash, err)
	}
	return msg, nil
}

// verifyHeader decodes the header with the given hash.
func (c *Client) verifyHeader(hash chainhash.Hash, raw []byte) (*wire.BlockHeader, error) {
	header := new(wire.BlockHeader)
	if err := header.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, corrupt("header", hash, err)
	}
	if err := c.checkHeader(hash, header); err != nil {
		return nil, corrupt("header", hash, err)
	}
	return header, nil
}

func (c *Client) checkHeader(hash chainhash.Hash, header *wire.BlockHeader) error {
	if got := header.BlockHash(); got != hash {
		return fmt.Errorf("it hashes to %v", got)
	}
	return c.network.CheckProofOfWork(header)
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
