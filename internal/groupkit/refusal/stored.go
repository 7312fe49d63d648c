package refusal

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.Refusals, keyspace.Bytes("a uvarint"))
	keyspace.Declare(keyspace.PaymentRefusals, keyspace.Bytes("a uvarint"))
	// Counts only grow, so the lower is a copy from before the key's slot moved.
	keyspace.DeclareMerger(keyspace.Refusals, func(ours, theirs []byte) ([]byte, error) {
		return binary.AppendUvarint(nil, max(readCount(ours), readCount(theirs))), nil
	})
}
