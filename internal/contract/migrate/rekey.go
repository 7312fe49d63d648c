package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// nameOwner moves the rows of three tables whose keys did not say which slot they concern. It also deletes the
// height of a shard's first block, which only format 4 read.
func nameOwner(s group.Store, old, value []byte) (err error) {
	key := old
	switch {
	case string(old) == "R":
		s.Delete(old)
	case bytes.HasPrefix(old, []byte("Ru")):
		key, err = doubtedPartKey(value)
	case old[0] == 'W':
		var p parkedHead
		err = codec.Unmarshal(value, &p)
		key = p.key()
	case old[0] == 'h' && len(old) == len("hl")+4:
		key, err = lostForwardKey(s, value)
	}
	if err == nil && !bytes.Equal(key, old) {
		s.Delete(old)
		s.Put(key, value)
	}
	return err
}

func doubtedPartKey(value []byte) ([]byte, error) {
	var part struct {
		Offer struct {
			Order  uint64 `cbor:"1,keyasint"`
			Origin []byte `cbor:"10,keyasint"`
		} `cbor:"1,keyasint"`
	}
	err := lenient.Unmarshal(value, &part)
	return append(binary.BigEndian.AppendUint64([]byte("Ru"), part.Offer.Order), part.Offer.Origin...), err
}

// lostForwardKey returns the first free key for the claim's hash.
func lostForwardKey(s group.Store, value []byte) ([]byte, error) {
	var claim struct {
		Preimage []byte `cbor:"1,keyasint"`
	}
	err := lenient.Unmarshal(value, &claim)
	hash := sha256.Sum256(claim.Preimage)
	for n := uint32(0); ; n++ {
		if key := binary.BigEndian.AppendUint32(slices.Concat([]byte("hl"), hash[:]), n); s.Get(key) == nil {
			return key, err
		}
	}
}

// parkedHead reads a parked payment as far as its payee.
type parkedHead struct {
	serial, channel uint64
	peer            [33]byte
}

func (p *parkedHead) Walk(w *codec.Walker) {
	var named, deducted bool
	numbers(w, &p.serial)
	w.Time(new(time.Time))
	numbers(w, &p.channel)
	w.Flags(&named, &deducted, new(bool), new(bool))
	if deducted {
		numbers(w, new(uint64))
	}
	if named {
		w.Array(p.peer[:])
	}
	w.SkipRest()
}

func (p *parkedHead) key() []byte {
	key := binary.BigEndian.AppendUint64([]byte("W"), p.serial)
	if p.channel == 0 {
		return append(key, p.peer[:]...)
	}
	return binary.BigEndian.AppendUint64(key, p.channel)
}
