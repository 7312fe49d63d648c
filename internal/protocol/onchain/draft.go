package onchain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
)

// draftID names one of the snapshot's commitments on one funding.
type draftID struct {
	funding int
	of      *Commitment
}

// draft is an unrevoked commitment transaction. It is signed if it is ours and the peer has signed.
type draft struct {
	tx         *wire.MsgTx
	id         chainhash.Hash
	htlcs      []bolt3.HTLCOutput // with indexes into Snapshot.HTLCs
	fundingKey curve.Scalar
	anchor     []byte // the witness script of our anchor
	fee        ln.Sat
	weight     ln.Weight
	balance    ln.Sat // ours, after any fee that we pay
	// forfeit is the peer's present balance, which a revoked one gives us.
	forfeit ln.Sat
	// cosigned is what Cosign has made for one of the peer's.
	cosigned []Cosigned
}

func (c *Monitor) draft(funding int, of *Commitment) *draft {
	if d := c.drafts[draftID{funding, of}]; d != nil {
		return d
	}
	s, f, b := c.snap, &c.snap.Fundings[funding], c.cfg.Curve
	d := &draft{fundingKey: c.cfg.Ring.Funding(s.Salt, f.OurKey)}
	ourKey, toUs, toThem := curve.Public(d.fundingKey), of.ToUs+f.OurDelta, of.ToThem+f.TheirDelta

	ours := of == &s.Ours
	spec := bolt3.Spec{Owner: &s.Them, Other: &s.Us, OwnerOpened: s.WeOpened == ours, Number: of.Number, Point: of.Point, FeeRate: of.FeeRate}
	on := bolt3.Funding{OutPoint: f.OutPoint, Capacity: f.Capacity, OwnerKey: f.TheirKey, OtherKey: ourKey, ToOwner: toThem, ToOther: toUs}
	if ours {
		spec.Owner, spec.Other, spec.Point = &s.Us, &s.Them, c.ourPoint(bolt3.SchemeOf(of.Point), of.Number)
		on.OwnerKey, on.OtherKey, on.ToOwner, on.ToOther = ourKey, f.TheirKey, toUs, toThem
	}
	for _, i := range of.HTLCs {
		spec.HTLCs = append(spec.HTLCs, s.HTLCs[i].terms(ours))
	}
	template := bolt3.NewTemplate(b, spec)
	d.tx, d.htlcs = template.Unsigned(on)
	for i := range d.htlcs {
		d.htlcs[i].HTLC = of.HTLCs[d.htlcs[i].HTLC]
	}
	if ours && f.Sigs != nil {
		d.tx, _ = template.Signed(b, on, d.fundingKey, f.Sigs.Commit)
	}

	d.anchor = bolt3.AnchorScript(ourKey)
	d.describe(d.tx, f.Capacity)
	d.balance = toUs.Sat()
	if s.WeOpened {
		d.balance = max(0, d.balance-bolt3.Cost(of.FeeRate, len(d.htlcs)))
	}
	c.drafts[draftID{funding, of}] = d
	return d
}

// describe makes it the draft of tx, which spends a funding of that capacity.
func (d *draft) describe(tx *wire.MsgTx, capacity ln.Sat) {
	d.tx, d.id, d.fee, d.weight = tx, tx.TxHash(), capacity, bolt3.TxBaseWeight+bolt3.FundingInputWeight
	d.weight += 4 * ln.Weight(wire.VarIntSerializeSize(uint64(len(tx.TxOut)))-1)
	for _, out := range tx.TxOut {
		d.fee, d.weight = d.fee-ln.Sat(out.Value), d.weight+bolt3.OutputWeight(out.PkScript)
	}
}

// anchorClaim reports false if the commitment has no anchor for us.
func (d *draft) anchorClaim() (claim.Claim, bool) {
	index := paying(d.tx, d.anchor)
	at := wire.OutPoint{Hash: d.id, Index: uint32(index)}
	return claim.Claim{OutPoint: at, Amount: bolt3.AnchorAmount, Path: new(claim.Anchor(d.fundingKey, d.anchor))}, index >= 0
}

// paying returns the index of tx's first output to a witness script, or -1.
func paying(tx *wire.MsgTx, witnessScript []byte) int {
	script := bolt3.ScriptOutput(witnessScript)
	return slices.IndexFunc(tx.TxOut, func(out *wire.TxOut) bool { return bytes.Equal(out.PkScript, script) })
}
