package node

import (
	"harborlane.example/spliced/internal/bolt/signmessage"
	"harborlane.example/spliced/internal/contract/op"
)

// SignMessage signs a text with the node's key.
func (n *Node) SignMessage(message string) (string, error) {
	if message == "" {
		return "", op.BadField("message", "is required")
	}
	return signmessage.Sign(n.ring.NodeKey(), message)
}
