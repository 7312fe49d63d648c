package htlcswitch

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
)

// The beginnings of the Switch's keys.
const (
	paymentPrefix     = "p"  // hash: the latest payment. hash, idempotency key: an earlier one that failed
	invoicePrefix     = "i"  // hash
	bindingPrefix     = "k"  // idempotency key: the digest of its request, and any salt
	keyedPrefix       = "hk" // idempotency key: the hash of the invoice that was made under it
	prunedPrefix      = "hp" // hash: a payment that succeeded, and whose record is gone
	spentPrefix       = "hq" // hash: the last status of an invoice that was paid or had a key, and whose record is gone
	setPrefix         = "hs" // hash
	namePrefix        = "hn" // place in the chain: naming
	expiryPrefix      = "hx" // milliseconds, hash: an invoice that is open until then
	reviewKey         = "hr" // review
	copyKey           = "hc" // lastCopy
	orphansKey        = "ho" // orphanage
	lostForwardPrefix = "hl" // number: lostForward
)

func hashKey(prefix string, hash ln.Hash) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(hash)), prefix...), hash[:]...)
}

func invoiceKeyKey(key string) []byte { return append([]byte(keyedPrefix), key...) }

func earlierPaymentKey(hash ln.Hash, key string) []byte {
	return append(append(hashKey(paymentPrefix, hash), ':'), key...)
}

// expiryTime rounds up to what a key can hold.
func expiryTime(t time.Time) time.Time { return time.UnixMilli(max(t.UnixMilli()+1, 0)) }

func expiryKey(at time.Time, hash ln.Hash) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(expiryPrefix), uint64(at.UnixMilli())), hash[:]...)
}

func parseExpiryKey(key []byte) (time.Time, ln.Hash) {
	key = key[len(expiryPrefix):]
	return time.UnixMilli(int64(binary.BigEndian.Uint64(key))), ln.Hash(key[8:])
}

// load returns nil if there is no such record.
func load[T any](store group.Store, key []byte) *T {
	if data := store.Get(key); data != nil {
		return codec.Stored[T](data)
	}
	return nil
}
