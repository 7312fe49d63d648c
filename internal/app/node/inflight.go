package node

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// inFlight lists the HTLCs of a hash, or if that is zero of all the payments that are on some channels. Each payment's incoming ones come first.
func (n *Node) inFlight(ctx context.Context, hash ln.Hash, channels []ln.ShortID) *op.HTLCs {
	hashes, incomplete := []ln.Hash{hash}, false
	if len(channels) > 0 {
		there := n.listHTLCs(ctx, &op.ListHTLCs{Channels: channels})
		hashes, incomplete = nil, there.Incomplete
		for _, h := range there.HTLCs {
			if cmp.Or(hash, h.Hash) == h.Hash {
				hashes = append(hashes, h.Hash)
			}
		}
	}
	if len(hashes) == 0 {
		return &op.HTLCs{Incomplete: incomplete}
	}
	found := n.listHTLCs(ctx, &op.ListHTLCs{Hashes: hashes})
	found.Incomplete = found.Incomplete || incomplete
	return found
}

// listHTLCs goes on without a shard that does not answer, since that may be why the payment is stuck.
func (n *Node) listHTLCs(ctx context.Context, r *op.ListHTLCs) *op.HTLCs {
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	all := &op.HTLCs{}
	for _, list := range gather(n.slots().Owners(), func(shard group.Index) *op.HTLCs {
		if list, err := call[op.HTLCs](ctx, n, shard, r); err == nil {
			return list
		}
		return &op.HTLCs{Incomplete: true}
	}) {
		all.HTLCs, all.Incomplete = append(all.HTLCs, list.HTLCs...), all.Incomplete || list.Incomplete
	}
	side := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(all.HTLCs, func(a, b op.HTLC) int {
		return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), side[a.Incoming]-side[b.Incoming], cmp.Compare(a.Channel, b.Channel))
	})
	if len(all.HTLCs) > op.MaxListedHTLCs {
		all.HTLCs, all.Incomplete = all.HTLCs[:op.MaxListedHTLCs], true
	}
	return all
}
