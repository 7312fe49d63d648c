package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Two payers of one invoice look alike to a hub that has lost its records. So it tags each HTLC that it forwards to a spliced
// peer with the incoming one, and the peer gives that back with its receipt.

// tagger seals and opens the tags. Each is one block, and no two forwards have the same source, so it needs no nonce.
type tagger struct {
	cipher cipher.Block
	block  ln.SourceTag
}

func (env *Env) tagger() *tagger {
	t := &env.tags
	if t.cipher == nil {
		key := env.Ring.Secret("source tag")
		t.cipher, _ = aes.NewCipher(key[:]) // the size is right
	}
	return t
}

// tagFor returns zero for a payment of our own. A relay's parts name its first incoming HTLC.
func (c *Channel) tagFor(h *commitments.HTLC) ln.SourceTag {
	if !c.session.conn.Init.Has(lnwire.Settlements) || !htlc.IsForward(h.Origin) {
		return ln.SourceTag{}
	}
	source, t := htlc.Upstream(h.Origin), c.env.tagger()
	binary.BigEndian.PutUint64(t.block[:], uint64(source.Channel))
	binary.BigEndian.PutUint64(t.block[8:], source.HTLC)
	t.cipher.Encrypt(t.block[:], t.block[:])
	return t.block
}

// SourceOf returns the incoming HTLC that a tag names. Its Channel is zero if it names none, and nonsense if the tag is false.
func (env *Env) SourceOf(tag ln.SourceTag) htlc.PaymentID {
	if tag == (ln.SourceTag{}) {
		return htlc.PaymentID{}
	}
	t := env.tagger()
	t.cipher.Decrypt(t.block[:], tag[:])
	return htlc.PaymentID{Channel: ln.ShortID(binary.BigEndian.Uint64(t.block[:])), HTLC: binary.BigEndian.Uint64(t.block[8:])}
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
