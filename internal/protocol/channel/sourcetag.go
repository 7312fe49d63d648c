package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// Two payers of one invoice look alike to a hub that has lost its records. So it tags each HTLC that it forwards to a spliced
// peer with the incoming one, and the peer gives that back with its receipt.

// tagger seals and opens the tags. Each is one block, and no two HTLCs have the same source, so it needs no nonce. It is
// masked by its encrypted payment hash, so that it opens to nonsense beside any other.
type tagger struct {
	cipher      cipher.Block
	block, mask ln.SourceTag
}

// ownPayment marks the id in a tag that names the offered HTLC itself. The bits above it are zero, which exposes a false tag.
const ownPayment = 1 << 40

func (t *tagger) applyMask(hash *ln.Hash) {
	copy(t.mask[:], hash[:])
	t.cipher.Encrypt(t.mask[:], t.mask[:])
	subtle.XORBytes(t.block[:], t.block[:], t.mask[:])
}

func (env *Env) tagger() *tagger {
	t := &env.tags
	if t.cipher == nil {
		key := env.Ring.Secret("source tag")
		t.cipher, _ = aes.NewCipher(key[:]) // the size is right
	}
	return t
}

// tagFor returns zero unless we forward.
func (c *Channel) tagFor(h *commitments.HTLC) ln.SourceTag {
	if !c.session.conn.Init.Has(lnwire.Settlements) || c.env.LostForwards == nil {
		return ln.SourceTag{}
	}
	return c.env.TagOf(h.Origin, c.Alias, h.ID, &h.Hash)
}

// TagOf names the incoming HTLC of an offer. A payment of our own has none, so its channel and a number make its tag unlike others.
func (env *Env) TagOf(origin []byte, channel ln.ShortID, number uint64, hash *ln.Hash) ln.SourceTag {
	source := htlc.PaymentID{Channel: channel, HTLC: ownPayment | number%ownPayment}
	if htlc.IsForward(origin) {
		source = htlc.Upstream(origin)
	}
	t := env.tagger()
	binary.BigEndian.PutUint64(t.block[:], uint64(source.Channel))
	binary.BigEndian.PutUint64(t.block[8:], source.HTLC)
	t.applyMask(hash)
	t.cipher.Encrypt(t.block[:], t.block[:])
	return t.block
}

// SourceOf opens the tag of one of a list's Received.
func (env *Env) SourceOf(m *lnwire.PaidHTLCs, index int) onchain.Source {
	return env.OpenTag(m.Source(index), &m.Received[index].Hash)
}

// OpenTag undoes TagOf. A false tag counts as none.
func (env *Env) OpenTag(tag ln.SourceTag, hash *ln.Hash) onchain.Source {
	if tag == (ln.SourceTag{}) {
		return onchain.Source{}
	}
	t := env.tagger()
	t.cipher.Decrypt(t.block[:], tag[:])
	t.applyMask(hash)
	switch id := binary.BigEndian.Uint64(t.block[8:]); id / ownPayment {
	case 0:
		return onchain.Source{Channel: ln.ShortID(binary.BigEndian.Uint64(t.block[:])), HTLC: id}
	case 1:
		return onchain.Source{Channel: onchain.NoPayer}
	}
	return onchain.Source{}
}

// A stand-in has a new alias, which no tag names. So a channel's salt, which the peer keeps in our backup, begins with the
// alias and 8 zeros. It need only be unique. Those of 0.4.0 are all random.

func newSalt(env *Env, alias ln.ShortID) (salt [32]byte) {
	_, _ = env.Rand.Read(salt[:]) // it cannot fail
	binary.BigEndian.PutUint64(salt[:], uint64(alias))
	clear(salt[8:16])
	return salt
}

// TaggedAlias returns the alias by which tags name a channel, or zero if that is unknown.
func TaggedAlias(c *Channel) ln.ShortID {
	if !c.Recovers() {
		return c.Alias
	}
	if salt := c.resolver().frozen.Salt; binary.BigEndian.Uint64(salt[8:]) == 0 {
		return ln.ShortID(binary.BigEndian.Uint64(salt[:]))
	}
	return 0
}
