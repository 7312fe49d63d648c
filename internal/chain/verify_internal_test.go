package chain

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/consensus"
)

func TestABlockNeedsProofOfWork(t *testing.T) {
	network := consensus.Regtest
	c := &Client{network: network}
	for bits, want := range map[uint32]string{
		0x1d00ffff: "block hash of",              // a target that it misses
		0x2100ffff: "block target difficulty of", // one that is easier than the network allows
	} {
		block := wire.MsgBlock{Header: network.GenesisBlock.Header, Transactions: network.GenesisBlock.Transactions}
		block.Header.Bits = bits
		var raw bytes.Buffer
		require.NoError(t, block.Serialize(&raw))
		_, err := c.verifyBlock(Cursor{Hash: block.BlockHash()}, raw.Bytes())
		require.ErrorContains(t, err, want)
		_, err = c.verifyHeader(block.BlockHash(), raw.Bytes()[:wire.MaxBlockHeaderPayload])
		require.ErrorContains(t, err, want)
	}
}
