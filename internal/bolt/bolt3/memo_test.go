package bolt3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// One Template and one pair of memos serve both sides' commitments, of any size, as in a channel.
func TestMemosAndReusedMemoryChangeNoCommitment(t *testing.T) {
	for seed := range byte(8) {
		r := newRound(seed, 12, 2)
		var (
			reused  Template
			channel ChannelMemo
			funding FundingMemo
		)
		for turn, htlcs := range []int{3, 0, 12, 1, 0, 5, 2, 2} {
			spec, f := r.spec, r.fundings[turn/4]
			spec.HTLCs = spec.HTLCs[:htlcs]
			if turn%2 == 1 {
				spec.Owner, spec.Other, spec.OwnerOpened = spec.Other, spec.Owner, !spec.OwnerOpened
				f.OwnerKey, f.OtherKey, f.ToOwner, f.ToOther = f.OtherKey, f.OwnerKey, f.ToOther, f.ToOwner
			}
			want := allDigests(NewTemplate(r.b, spec), f)
			spec.Memo, f.Memo = &channel, &funding
			reused.Derive(r.b, spec)
			require.Equal(t, want, allDigests(&reused, f))
		}
	}
}

func allDigests(t *Template, f Funding) (all [][32]byte) {
	commitment, htlcs := t.digests(&f)
	all = append(append(all, commitment), htlcs...)
	return all
}
