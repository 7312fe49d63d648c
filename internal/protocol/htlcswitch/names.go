package htlcswitch

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// naming says which channel a place in the chain stands for. A place does not name its shard as an
// alias does, so the shard of its hash keeps this, and passes offers on.
type naming struct {
	Place  ln.ShortID `cbor:"1,keyasint"`
	Alias  ln.ShortID `cbor:"2,keyasint"`
	Public bool       `cbor:"3,keyasint,omitzero"`
}

// publicNaming is the naming of a public channel, on its way to every shard.
type publicNaming naming

// shardOfPlace also takes the id of an order, which is no alias either.
func (sw *Switch) shardOfPlace(place ln.ShortID) group.Index {
	if shard, ok := sw.cfg.Slots.OwnerOfID(place); ok {
		return shard
	}
	return sw.shard.ShardOf(switchkit.NameKey(place))
}

// Name lets payments reach a channel by the place of one of its fundings in the chain. Every shard is told of
// a public channel, since all its payments name it so.
func (sw *Switch) Name(place, alias ln.ShortID, public bool) {
	n := &naming{Place: place, Alias: alias, Public: public}
	if public {
		sw.shard.TellAll((*publicNaming)(n))
	} else {
		sw.shard.Deliver(sw.shardOfPlace(place), n)
	}
}

func (sw *Switch) keepName(n *naming) {
	key := switchkit.NameKey(n.Place)
	if n.Public {
		key = binary.BigEndian.AppendUint64([]byte(keyspace.PublicChannels), uint64(n.Place))
		sw.public[n.Place], sw.public[n.Alias] = n.Alias, n.Alias
	}
	sw.env.Put(key, codec.Marshal(n))
}

func (sw *Switch) loadPublic() {
	sw.public = map[ln.ShortID]ln.ShortID{}
	for _, n := range group.All[naming](sw.env, []byte(keyspace.PublicChannels)) {
		sw.public[n.Place], sw.public[n.Alias] = n.Alias, n.Alias
	}
}

// IsPublic reports whether an alias or a place is that of a public channel, on any shard.
func (sw *Switch) IsPublic(alias ln.ShortID) bool { return sw.public[alias] != 0 }

// aliasOf returns the alias that an id stands for, if this shard knows of one. Otherwise it returns the id.
func (sw *Switch) aliasOf(id ln.ShortID) ln.ShortID {
	if !sw.shard.IsPlace(id) {
		return id
	}
	if alias, ok := sw.public[id]; ok {
		return alias
	}
	if n := switchkit.Load[naming](sw.env, switchkit.NameKey(id)); n != nil {
		return n.Alias
	}
	return id
}

func (sw *Switch) offerByPlace(o htlc.Outgoing) *op.Error {
	alias := sw.aliasOf(o.Channel)
	if alias == o.Channel {
		return op.Errorf(op.NotFound, "there is no channel %v", o.Channel)
	}
	o.Channel = alias
	return sw.offer(&o)
}
