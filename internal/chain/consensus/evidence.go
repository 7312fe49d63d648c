package consensus

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/wire/v2"
)

// EvidenceLength is the number of headers by which one node shows another that it lacks blocks.
const EvidenceLength = 3

// Costly reports whether a false header takes about as much work as a true one. A signet's are cheap, and its signatures are in its blocks.
func (h *Headers) Costly() bool { return h != nil && h.network.Costly() }

// Evidence returns the last headers, oldest first, or nil if they would prove nothing.
func (h *Headers) Evidence() []byte {
	if !h.Costly() || len(h.last) < EvidenceLength {
		return nil
	}
	var raw bytes.Buffer
	for i := range h.last {
		_ = h.last[i].Serialize(&raw) // A Buffer does not fail.
	}
	return raw.Bytes()
}

// lastAfter returns the last headers of the run that has these after the one at height fork.
func (h *Headers) lastAfter(fork int32, headers []wire.BlockHeader) []wire.BlockHeader {
	kept := h.last[:max(0, len(h.last)-int(h.Height()-fork))]
	last := slices.Concat(kept, headers[max(0, len(headers)-EvidenceLength):])
	return last[max(0, len(last)-EvidenceLength):]
}

// Lacks reports whether another node's Evidence shows new blocks that are not in the run. They need not
// follow its tip, so each must have the least work that one adjustment of the difficulty allows.
func (h *Headers) Lacks(evidence []byte) bool {
	if !h.Costly() || len(evidence) != EvidenceLength*wire.MaxBlockHeaderPayload {
		return false
	}
	easiest := blockchain.CompactToBig(h.links[len(h.links)-1].bits)
	easiest.Mul(easiest, big.NewInt(h.network.RetargetAdjustmentFactor))
	var shown []link
	for raw := range slices.Chunk(evidence, wire.MaxBlockHeaderPayload) {
		var header wire.BlockHeader
		_ = header.Deserialize(bytes.NewReader(raw)) // Any 80 bytes are a header.
		if len(shown) > 0 && header.PrevBlock != shown[len(shown)-1].hash || header.Timestamp.Unix() <= h.medianTime() ||
			blockchain.CompactToBig(header.Bits).Cmp(easiest) > 0 || h.network.checkWork(&header) != nil {
			return false
		}
		shown = append(shown, linkOf(&header))
	}
	return !slices.Contains(h.links, shown[0])
}
