package shard

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Introduce implements htlcswitch.Channels.
func (l *links) Introduce(alias ln.ShortID, id uint64) {
	if e := l.table.Get(alias); e != nil {
		channel.Introduce(e.Channel, id)
	}
}

// ChannelTo implements htlcswitch.Channels. An unknown alias, unlike none, has a restored shard ask whether it has lost the channel.
func (l *links) ChannelTo(peer ln.NodeID, suits func(ln.ShortID) bool) ln.ShortID {
	alias, open := l.slots.OfKey(peer[:]).Alias(0), ln.ShortID(0)
	for _, e := range l.choices(0, peer) {
		switch alias = e.Alias; {
		case e.Status() != op.ChannelOpen:
		case suits(alias):
			return alias
		default:
			open = cmp.Or(open, alias)
		}
	}
	return cmp.Or(open, alias)
}
