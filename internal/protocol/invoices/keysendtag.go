package invoices

import (
	"bytes"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A restored payer repeats a keysend with the same ln.KeysendTag and a new hash. So a tagged keysend first goes to the
// shard of its tag, which passes on only the first hash that it sees.

// taggedKeysend is the letter to that shard.
type taggedKeysend struct {
	Part *part `cbor:"1,keyasint"`
}

func (*taggedKeysend) toInvoices() {}

func (l *taggedKeysend) tag() []byte { return l.Part.Keysend[:len(ln.KeysendTag{})] }

func tagKey(tag []byte) []byte { return append([]byte(keyspace.KeysendTags), tag...) }

// keptOfHash is how many bytes of that hash are stored.
const keptOfHash = 8

// isTaggedKeysend leaves out what no invoice will take, so that a stranger stores no tag for nothing.
func (reg *Registry) isTaggedKeysend(p *part, terms partTerms) bool {
	return p.Keysend.Tagged(reg.shard.ID) && p.isWholeKeysend() && p.Amount >= p.Stated && terms.Seller == nil
}

func (reg *Registry) checkTag(l *taggedKeysend) {
	p, key := l.Part, tagKey(l.tag())
	p.Height = uint32(reg.shard.Height())
	to, hash := reg.shard.ShardOf(p.Hash[:]), bytes.Clone(p.Hash[:keptOfHash])
	switch first := reg.env.Get(key); {
	case reg.shard.Channels.ChainUnsynced() != "" && !p.mayBeClaimed:
		reg.shard.Fail(p.From, switchkit.UnsyncedFailure)
	case first != nil && !bytes.Equal(first, hash):
		repeat := p.rejection()
		repeat.Cause = onion.CauseRepeated
		reg.shard.Fail(p.From, repeat)
	case !reg.impliedInvoice(p).accepts(p, reg.shard.BlocksLeft(p.Expiry)):
		reg.shard.Fail(p.From, p.rejection())
	case reg.shard.Congested(to):
		reg.shard.Fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy})
	default:
		reg.env.Put(key, hash)
		reg.shard.Deliver(to, p)
	}
}
