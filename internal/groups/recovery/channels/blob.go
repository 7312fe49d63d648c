package channels

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// pointedBlob is what a blob holds if it has any peerPoints, or a keyHint. Any other holds only the list of Backups.
type pointedBlob struct {
	Backups   []onchain.Backup       `cbor:"1,keyasint"`
	Points    []*encoded[peerPoints] `cbor:"2,keyasint"`
	Hints     []keyHint              `cbor:"3,keyasint,omitempty"`
	Untold    *encoded[[]untold]     `cbor:"4,keyasint,omitzero"`
	Descent   recovery.Descent       `cbor:"5,keyasint,omitempty"`
	Withdrawn []op.OfferID           `cbor:"6,keyasint,omitempty"`
}

// encoded is a part of a blob that is encoded only once, since each commitment repeats the whole blob. Its value must not change.
type encoded[T any] struct {
	value T
	data  []byte
}

func encode[T any](value T) *encoded[T] {
	e := &encoded[T]{value: value}
	e.data = codec.Marshal(&e.value)
	return e
}

func (e *encoded[T]) MarshalCBOR() ([]byte, error) { return e.data, nil }

func (e *encoded[T]) UnmarshalCBOR(data []byte) error {
	e.data = bytes.Clone(data)
	return codec.Unmarshal(data, &e.value)
}

// get returns the zero value for nil.
func (e *encoded[T]) get() (value T) {
	if e != nil {
		value = e.value
	}
	return value
}

func (c *custody) encode() []byte {
	if len(c.points)+len(c.hints)+len(c.untold.get())+len(c.descent)+len(c.withdrawn) == 0 {
		return codec.Marshal(c.held)
	}
	if plain := codec.Marshal(&pointedBlob{c.held, c.points, c.hints, c.untold, c.descent, c.withdrawn}); len(plain) <= roomyBlob {
		return plain
	}
	points := slices.Clone(c.points)
	dropSigned(points)
	return codec.Marshal(&pointedBlob{c.held, points, c.hints, nil, nil, nil})
}

// roomyBlob is the size past which a blob goes without signatures, preimages, offers and its descent. The limits on the rest leave no room for them.
const roomyBlob = 32 << 10

func (c *custody) decode(plain []byte) (ok bool) {
	var blob pointedBlob
	if codec.Unmarshal(plain, &blob.Backups) != nil && codec.Unmarshal(plain, &blob) != nil {
		return false
	}
	c.held, c.points, c.hints, c.untold, c.descent, c.withdrawn = blob.Backups, blob.Points, blob.Hints, blob.Untold, blob.Descent, blob.Withdrawn
	return true
}
