package letters

import (
	"fmt"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// NodeAnnounced gives every shard the node_announcement that the control group has signed. Each group stores the latest.
type NodeAnnounced struct {
	Encoded []byte `cbor:"1,keyasint"`
}

// AnnounceNode asks for a node_announcement of today, because a channel has been announced. Other nodes relay only
// what is dated after they connected, and they have dropped any that came before the node had a channel.
type AnnounceNode struct{}

func (*NodeAnnounced) toShard()  {}
func (*AnnounceNode) toControl() {}

// Message decodes it.
func (n *NodeAnnounced) Message() *lnwire.NodeAnnouncement {
	m, err := lnwire.Decode(n.Encoded)
	if err != nil {
		panic(fmt.Errorf("our own node_announcement: %w", err))
	}
	return m.(*lnwire.NodeAnnouncement)
}

func init() {
	codec.Register(codec.Messages{490: &NodeAnnounced{}, 491: &AnnounceNode{}})
	keyspace.Declare(keyspace.NodeAnnouncement, new(NodeAnnounced))
}
