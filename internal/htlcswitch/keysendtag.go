package htlcswitch

import (
	"bytes"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
)

// A restored payer repeats a keysend with the same ln.KeysendTag and a new hash. So a tagged keysend first goes to the
// shard of its tag, which passes on only the first hash that it sees.

// taggedKeysend is the letter to that shard.
type taggedKeysend struct {
	Part *part `cbor:"1,keyasint"`
}

func (*taggedKeysend) betweenSwitches() {}

func (l *taggedKeysend) tag() []byte { return l.Part.Keysend[:len(ln.KeysendTag{})] }

// keptOfHash is how many bytes of that hash are stored.
const keptOfHash = 8

// isTaggedKeysend leaves out what no invoice will take, so that a stranger stores no tag for nothing.
func (sw *Switch) isTaggedKeysend(p *part, terms partTerms) bool {
	return format.Active() >= 8 && p.Keysend.Tagged(sw.cfg.Ring.NodeID()) && p.isWholeKeysend() && p.Amount >= p.Stated && terms.Seller == nil
}

func (sw *Switch) checkTag(l *taggedKeysend) {
	p, key := l.Part, append([]byte(keyspace.KeysendTags), l.tag()...)
	p.Height = uint32(sw.channels.Height())
	to, hash := sw.shardOf(p.Hash[:]), bytes.Clone(p.Hash[:keptOfHash])
	switch first := sw.env.Get(key); {
	case sw.channels.Blind() != "":
		sw.fail(p.From, blindFailure)
	case first != nil && !bytes.Equal(first, hash):
		repeat := p.rejection()
		repeat.Cause = onion.CauseRepeated
		sw.fail(p.From, repeat)
	case !sw.impliedInvoice(p).accepts(p, sw.blocksLeft(p.Expiry)):
		sw.fail(p.From, p.rejection())
	case sw.congested(to):
		sw.fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy})
	default:
		sw.env.Put(key, hash)
		sw.deliver(to, p)
	}
}
