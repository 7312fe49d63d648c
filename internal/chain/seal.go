package chain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain/consensus"
)

// maxSeal bounds what a peer's question makes us send.
const maxSeal = 4096

// encodeSeal returns what proves a block to a peer. It is nil unless the network is a signet on which not everybody can sign.
func encodeSeal(network *consensus.Network, block *wire.MsgBlock) []byte {
	if network.Challenge == nil {
		return nil
	}
	seal := consensus.NewSeal(block)
	var raw bytes.Buffer
	_ = seal.Header.Serialize(&raw) // A Buffer does not fail.
	raw.WriteByte(byte(len(seal.Branch)))
	for _, node := range seal.Branch {
		raw.Write(node[:])
	}
	_ = seal.Coinbase.SerializeNoWitness(&raw)
	if raw.Len() > maxSeal || !network.Binds(seal) {
		return nil
	}
	return raw.Bytes()
}

// decodeSeal returns nil for one that is malformed.
func decodeSeal(raw []byte) *consensus.Seal {
	const branchAt = wire.MaxBlockHeaderPayload + 1
	if len(raw) < branchAt || len(raw) > maxSeal {
		return nil
	}
	coinbaseAt := min(len(raw), branchAt+int(raw[branchAt-1])*chainhash.HashSize)
	coinbase, err := DecodeTx(raw[coinbaseAt:])
	if err != nil {
		return nil
	}
	seal := &consensus.Seal{Coinbase: coinbase}
	_ = seal.Header.Deserialize(bytes.NewReader(raw)) // Any 80 bytes are a header.
	for node := range slices.Chunk(raw[branchAt:coinbaseAt], chainhash.HashSize) {
		seal.Branch = append(seal.Branch, chainhash.Hash(node))
	}
	return seal
}
