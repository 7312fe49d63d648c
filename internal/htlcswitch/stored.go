package htlcswitch

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
)

func init() {
	keyspace.Declare(keyspace.Payments, new(payment))
	keyspace.Declare(keyspace.Invoices, new(invoice))
	keyspace.Declare(keyspace.Bindings, keyspace.Bytes("the digest of a request, and any salt"))
	keyspace.Declare(keyspace.TwinBindings, keyspace.Bytes("the digest of a request"))
	keyspace.Declare(keyspace.KeysendTags, keyspace.Bytes("the start of the hash of the first keysend with that tag"))
	keyspace.Declare(keyspace.InvoiceKeys, keyspace.Bytes("a payment hash"))
	keyspace.Declare(keyspace.PrunedPayments, keyspace.Bytes("a zero, for a payment that succeeded"))
	keyspace.Declare(keyspace.PrunedInvoices, keyspace.Bytes("the last status of an invoice that was paid or had a key"))
	keyspace.Declare(keyspace.InvoiceParts, new(set))
	keyspace.Declare(keyspace.ShortIDs, new(naming))
	keyspace.Declare(keyspace.InvoiceExpiries, keyspace.Bytes("a zero"))
	keyspace.Declare(keyspace.Review, new(review))
	keyspace.Declare(keyspace.LastOverride, new(lastOverride))
	keyspace.Declare(keyspace.LastCopy, new(lastCopy))
	keyspace.Declare(keyspace.PublicChannels, new(naming))
	keyspace.Declare(keyspace.Policies, new(htlc.Policies))
	keyspace.Declare(keyspace.Orphans, new(orphanage))
	keyspace.Declare(keyspace.LostForwards, new(lostForward))
	keyspace.Declare(keyspace.StaleTimeouts, new(staleTimeout))
}
