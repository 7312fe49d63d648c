package bolt3

import (
	"fmt"
	"testing"
)

// BenchmarkHashing covers all of a commitment with fixed keys but its signatures.
func BenchmarkHashing(b *testing.B) {
	for _, size := range [][2]int{{0, 1}, {1, 1}, {3, 1}, {8, 1}, {8, 3}} {
		r := newRound(1, size[0], size[1])
		r.spec.Point, r.spec.Memo = FixedKeys.Point(r.pointSecret), new(ChannelMemo)
		for i := range r.spec.HTLCs {
			h := &r.spec.HTLCs[i]
			h.Amount, h.ShortHash = h.Amount*10+h.Amount%7*1_000_000, new(h.ScriptHash())
		}
		for i := range r.fundings {
			r.fundings[i].Memo = new(FundingMemo)
		}
		var template Template
		b.Run(fmt.Sprintf("htlcs=%d/fundings=%d", size[0], size[1]), func(b *testing.B) {
			for b.Loop() {
				template.Derive(r.b, r.spec)
				for i := range r.fundings {
					template.digests(&r.fundings[i])
				}
			}
		})
	}
}
