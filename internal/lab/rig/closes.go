package rig

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// checkSealed holds a node to the rule that a signed close pays the present balances. That signature
// cannot be revoked, so once it has left, the node neither takes nor makes a payment on the channel.
func (l *Lane) checkSealed(message lnwire.Message) {
	m, ok := message.(lnwire.ChannelMessage)
	if !ok {
		return
	}
	switch m.Type() {
	case lnwire.TypeClosingSigned:
		l.sealed = append(l.sealed, m.Channel())
	case lnwire.TypeUpdateFulfillHTLC, lnwire.TypeUpdateAddHTLC, lnwire.TypeUpdateAddShort:
		if slices.Contains(l.sealed, m.Channel()) {
			l.from.world.T.Errorf("%s sent %v on a channel whose close it has signed", l.from.Name, m.Type())
		}
	default:
	}
}
