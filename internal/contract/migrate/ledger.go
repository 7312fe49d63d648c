package migrate

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// booked6 is a row of the losses or of the opening fees, which had a table each up to format 6.
type booked6 struct {
	Channel uint64    `cbor:"1,keyasint"`
	HTLC    uint64    `cbor:"2,keyasint"`
	Hash    [32]byte  `cbor:"3,keyasint"`
	Amount  int64     `cbor:"4,keyasint"`
	At      time.Time `cbor:"5,keyasint"`
}

// postToLedger moves such a row. The rest of its old key keeps it apart from others of the same time, channel and hash.
func postToLedger(s group.Store, key, value []byte) error {
	const channels, others = 2, 3
	var old booked6
	if err := codec.Unmarshal(value, &old); err != nil {
		return err
	}
	kind, from, to := "loss", channels, others
	switch {
	case string(key[:3]) == "Eto":
		kind, from, to = "opening_fee", others, channels
	case old.Amount < 0:
		kind = "gain"
	}
	posting := fields{1: old.At, 2: kind, 3: old.Channel, 4: old.Hash, 5: from, 6: to, 7: old.Amount}
	s.Put(slices.Concat([]byte("Etg"), key[3:19], old.Hash[:], key[19:]), codec.Marshal(posting))
	s.Delete(key)
	return nil
}
