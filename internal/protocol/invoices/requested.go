package invoices

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An invoice for a Lightning address needs no row until a payment comes, any more than an offer's. Its terms are its payment
// secret, and its preimage is a MAC of that. A row that is stored earlier only keeps its text for the listings.

// RequestedFor is how long such an invoice lasts, so its expiry also dates it.
const RequestedFor = 10 * time.Minute

// The places of the terms in the secret. The 14 bytes after them are random. An invoice that is out must be readable after an upgrade.
const (
	secretExpiry, secretAmount, secretDelta, secretSalt = 0, 8, 16, 18
	// expiryBits tells nearly every random secret from one of these, at no cost.
	expiryBits = 40
)

// SealRequested completes an invoice that a payer has asked for, from its Amount, Expires and FinalDelta. It stores nothing,
// and reports false if no invoice can be given out now.
func (reg *Registry) SealRequested(add *op.AddInvoice) bool {
	binary.BigEndian.PutUint64(add.Secret[secretExpiry:], uint64(add.Expires.Unix()))
	binary.BigEndian.PutUint64(add.Secret[secretAmount:], uint64(add.Amount))
	binary.BigEndian.PutUint16(add.Secret[secretDelta:], uint16(add.FinalDelta))
	_, _ = reg.env.Rand().Read(add.Secret[secretSalt:]) // it cannot fail
	*add = *reg.requestedTerms(add.Secret)
	return reg.shard.Unable() == nil && !reg.vaultFull() && !reg.dateUnknown() && reg.shard.ShardOf(add.Hash[:]) == reg.env.Self()
}

// requestedTerms returns the invoice that a secret stands for, or nil. Terms that we did not write lead to no hash that we have given out.
func (reg *Registry) requestedTerms(secret [32]byte) *op.AddInvoice {
	expires := binary.BigEndian.Uint64(secret[secretExpiry:])
	if expires>>expiryBits != 0 {
		return nil
	}
	preimage := ln.Preimage(reg.shard.Ring.Secret("address preimage", secret[:]))
	return &op.AddInvoice{
		Hash: preimage.Hash(), Preimage: &preimage, Secret: secret, Expires: time.Unix(int64(expires), 0), Requested: true,
		Amount: ln.Msat(binary.BigEndian.Uint64(secret[secretAmount:])), FinalDelta: uint32(binary.BigEndian.Uint16(secret[secretDelta:])),
	}
}

// AddRequested stores an invoice that a payer has asked for, and reports whether it could.
func (reg *Registry) AddRequested(add *op.AddInvoice) bool {
	if policy := reg.Receiving(); policy.FeeLimit > 0 {
		add.FollowPolicy(policy)
	}
	_, added := reg.addInvoice(add).(*op.Invoice)
	return added
}

// keepCancelled keeps the unlisted row of a cancelled invoice for as long as a payment could make it again.
func (reg *Registry) keepCancelled(inv *invoice) {
	at := inv.forgottenAt()
	reg.env.Put(expiryKey(at, inv.Hash), []byte{0})
	reg.nextExpiry = group.Sooner(reg.nextExpiry, at)
}

// forgottenAt allows for a row that a payment has made, whose own expiry is earlier than its invoice's.
func (inv *invoice) forgottenAt() time.Time {
	return switchkit.ExpiryTime(inv.Expires.Add(max(OfferedFor, RequestedFor)))
}

// dropCancelled deletes such a row once its time is up, and reports whether it has.
func (reg *Registry) dropCancelled(inv *invoice) bool {
	if !inv.Requested || inv.Status != op.InvoiceCancelled || !reg.hasPassed(inv.forgottenAt()) || reg.env.Get(expiryKey(inv.forgottenAt(), inv.Hash)) == nil {
		return false
	}
	reg.env.Delete(expiryKey(inv.forgottenAt(), inv.Hash))
	reg.env.Delete(switchkit.HashKey(keyspace.Invoices, inv.Hash))
	return true
}
