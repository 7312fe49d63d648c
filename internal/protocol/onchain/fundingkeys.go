package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/stray"
)

// FundingKeys has ours in one channel, as far as they have been derived.
type FundingKeys struct{ derived map[curve.Point]bool }

// include reports whether one of the signers is among so many keys. first must not change between calls.
func (f *FundingKeys) include(cfg Config, salt [32]byte, first uint64, reach int, signers []curve.Point) bool {
	for len(signers) > 0 && !slices.ContainsFunc(signers, func(p curve.Point) bool { return f.derived[p] }) {
		if len(f.derived) >= reach {
			return false
		}
		f.deriveMore(cfg, salt, first+uint64(len(f.derived)))
	}
	return len(signers) > 0
}

func (f *FundingKeys) deriveMore(cfg Config, salt [32]byte, from uint64) {
	var points [64]curve.Point
	for i := range points {
		cfg.Curve.Public(cfg.Ring.Funding(salt, from+uint64(i)), &points[i])
	}
	cfg.Curve.Wait()
	if f.derived == nil {
		f.derived = map[curve.Point]bool{}
	}
	for _, point := range points {
		f.derived[point] = true
	}
}

// twinKeys last for some 340 splices. A peer can have us derive that many for each of its lost channels.
const twinKeys = 1024

// MayFund reports whether a commitment may spend a funding of the channel of a backup. Before format 8 any may.
func (f *FundingKeys) MayFund(cfg Config, k *Backup, c *stray.Commitment) bool {
	return ln.NewChannelID(c.Funding) == k.ID || c.Signers == nil || f.include(cfg, k.Salt, 0, twinKeys, c.Signers)
}
