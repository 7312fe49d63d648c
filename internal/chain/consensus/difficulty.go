package consensus

import (
	"math/big"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Period is the number of blocks between difficulty adjustments.
func (n *Network) Period() int32 { return int32(n.TargetTimespan / n.TargetTimePerBlock) }

// Retarget returns the target that follows a period which had the given one, and took that long from its first block to its last.
func (n *Network) Retarget(bits uint32, took time.Duration) uint32 {
	if n.PoWNoRetargeting {
		return bits
	}
	aim, factor := int64(n.TargetTimespan), n.RetargetAdjustmentFactor
	bounded := min(max(int64(took), aim/factor), aim*factor)
	target := blockchain.CompactToBig(bits)
	target.Mul(target, big.NewInt(bounded)).Div(target, big.NewInt(aim))
	if target.Cmp(n.PowLimit) > 0 {
		target = n.PowLimit
	}
	return blockchain.BigToCompact(target)
}

// CheckProofOfWork checks that a header meets the target which it names, and that the network allows that target.
func (n *Network) CheckProofOfWork(header *wire.BlockHeader) error {
	return blockchain.CheckProofOfWork(btcutil.NewBlock(&wire.MsgBlock{Header: *header}), n.PowLimit)
}
