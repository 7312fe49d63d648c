package migrate

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/codec"
)

// keyedRequests are those whose digests formats 4 to 6 stored, by their message numbers. Pay is flat, and has not changed.
var keyedRequests = map[uint16]string{114: "op.Open", 140: "op.RequestSplice", 146: "op.Settle", 174: "op.AddInvoice", 204: "op.Withdraw"}

// RequestDigest is what an idempotency key is bound to. A stored digest cannot be migrated, so a request must have
// the same one for good. Fields that format 6 had are hashed under their labels in format6.txt, whatever they are called
// now. Later ones are hashed under their numbers, and must be omitted when they are zero.
// No later format may change a request in any other way, or machines would disagree on it during a rolling upgrade.
func RequestDigest(request any) [sha256.Size]byte {
	packed := codec.Pack(request)
	if shape, ok := keyedRequests[binary.BigEndian.Uint16(packed)]; ok {
		packed = append(packed[:2], codec.Marshal(labelled(shape, packed[2:]))...)
	}
	return sha256.Sum256(packed)
}

func labelled(shape string, value cbor.RawMessage) any {
	if shape == "" || string(value) == null {
		return value
	}
	if element, ok := strings.CutPrefix(shape, "[]"); ok {
		list := []any{}
		for _, v := range *codec.Stored[[]cbor.RawMessage](value) {
			list = append(list, labelled(element, v))
		}
		return list
	}
	old, byLabel := oldStructs()[shape].fields, map[any]any{}
	for number, v := range *codec.Stored[map[int]cbor.RawMessage](value) {
		if number > len(old) {
			byLabel[number] = v
		} else {
			byLabel[old[number-1].name] = labelled(old[number-1].shape, v)
		}
	}
	return byLabel
}
