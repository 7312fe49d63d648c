package htlcswitch

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// naming says which channel a place in the chain stands for. A place does not name its shard as an
// alias does, so the shard of its hash keeps this, and passes offers on.
type naming struct {
	Place ln.ShortID `cbor:"1,keyasint"`
	Alias ln.ShortID `cbor:"2,keyasint"`
}

func nameKey(place ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.ShortIDs), uint64(place))
}

// shardOfPlace also takes the id of an order, which is no alias either.
func (sw *Switch) shardOfPlace(place ln.ShortID) group.Index {
	if shard, ok := place.OrderShard(); ok && shard < sw.cfg.Shards {
		return group.Shard(shard)
	}
	return sw.shardOf(nameKey(place))
}

// Name lets payments reach a channel by the place of one of its fundings in the chain.
func (sw *Switch) Name(place, alias ln.ShortID) {
	sw.deliver(sw.shardOfPlace(place), &naming{Place: place, Alias: alias})
}

func (sw *Switch) offerByPlace(o htlc.Offer) *op.Error {
	n := load[naming](sw.env, nameKey(o.Channel))
	if n == nil {
		return op.Errorf(op.NotFound, "there is no channel %v", o.Channel)
	}
	o.Channel = n.Alias
	return sw.offer(&o)
}
