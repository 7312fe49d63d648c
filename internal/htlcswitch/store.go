package htlcswitch

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
)

func hashKey(prefix string, hash ln.Hash) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(hash)), prefix...), hash[:]...)
}

func invoiceKeyKey(key string) []byte { return append([]byte(keyspace.InvoiceKeys), key...) }

func earlierPaymentKey(hash ln.Hash, key string) []byte {
	return append(append(hashKey(keyspace.Payments, hash), ':'), key...)
}

// expiryTime rounds up to what a key can hold.
func expiryTime(t time.Time) time.Time { return time.UnixMilli(max(t.UnixMilli()+1, 0)) }

func expiryKey(at time.Time, hash ln.Hash) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.InvoiceExpiries), uint64(at.UnixMilli())), hash[:]...)
}

func parseExpiryKey(key []byte) (time.Time, ln.Hash) {
	key = key[len(keyspace.InvoiceExpiries):]
	return time.UnixMilli(int64(binary.BigEndian.Uint64(key))), ln.Hash(key[8:])
}

// load returns nil if there is no such record.
func load[T any](store group.Store, key []byte) *T {
	if data := store.Get(key); data != nil {
		return codec.Stored[T](data)
	}
	return nil
}
