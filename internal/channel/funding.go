package channel

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

type stake = commitments.Stake

// funding is an output that commitments spend.
type funding struct {
	commitments.Funding `cbor:"1,keyasint"`
	// ShortID is where a splice was last mined, if payments may name the channel so.
	ShortID ln.ShortID `cbor:"2,keyasint,omitzero"`
	// Since is the first of the peer's commitments that we may have signed on it.
	Since uint64 `cbor:"3,keyasint,omitzero"`
	// ConfirmedAt is kept from the lock on. Until then the TxWatcher knows.
	ConfirmedAt int32 `cbor:"4,keyasint,omitzero"`
	// Signatures are ours for the standard splice that made it, in case the peer asks again.
	Signatures *lnwire.TxSignatures `cbor:"5,keyasint,omitzero"`
}

// retired is a funding that a lock replaced at Height.
type retired struct {
	funding `cbor:"1,keyasint"`
	Height  int32 `cbor:"2,keyasint"`
}

func (f *funding) output() wire.TxOut {
	return wire.TxOut{Value: int64(f.Capacity), PkScript: bolt3.FundingOutput(f.LocalKey, f.RemoteKey)}
}

// spendHash is what both sides sign to spend f in a splice or a close.
func (f *funding) spendHash(h *bolt3.Hasher, input int) [32]byte {
	return h.SigHash(input, bolt3.FundingScript(f.LocalKey, f.RemoteKey), f.Capacity)
}

func (c *Channel) fundingKey(f *funding) curve.Scalar { return c.commits.FundingKey(&f.Funding) }

// newFunding starts a funding with a fresh key of ours.
func (c *Channel) newFunding() funding {
	f := funding{Funding: commitments.Funding{KeyIndex: c.serial()}, Since: c.commits.AckedNumber()}
	f.LocalKey = c.public(c.fundingKey(&f))
	return f
}

// restoreFundings gives the commitments of a channel that was just loaded what the slow state holds for them.
func (c *Channel) restoreFundings() {
	c.firstFunding, c.Funding = *c.Funding, &c.firstFunding
	c.commits.Restore(&c.Terms, (*host)(c), &c.Funding.Funding, c.env.Store.Get, c.prefix(keyspace.Channels))
	for k, is := range c.candidates {
		c.commits.AddCandidate(&k.Funding)
		if is.dead {
			c.commits.Waive(&k.Funding)
		}
	}
}

// adopt makes a candidate the funding. The signatures on the old one stay until the next commitment,
// in case a deep reorg brings it back.
func (c *Channel) adopt(k *candidate) {
	k.ConfirmedAt = c.env.fate(k).ConfirmedAt

	c.raise((*Resized)(c.resized(k)))
	moved := k.Stake
	c.SplicedIn += moved.LocalDelta
	c.Retired = append(c.Retired, &retired{funding: *c.Funding, Height: c.env.Height})
	for _, old := range c.Retired {
		old.Stake.LocalDelta -= moved.LocalDelta
		old.Stake.RemoteDelta -= moved.RemoteDelta
	}
	c.commits.Lock(&k.Funding)
	c.Funding = &k.funding

	c.Request.countReplacement(k)
	if r := c.Request; r != nil && r.ID == k.Request {
		r.Fee, r.TxID = k.Fee, k.OutPoint.Hash
		r.finish(op.SpliceLocked, "")
	}
}
