package breach

import (
	"bytes"
	"encoding/binary"
	"math"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A replica with no leader cannot be repaired, so a bad block must cost only what its own rows would have given.

// eachChannel visits the aliases of the channels whose rows can be found, and passes skipped each run of aliases that cannot be read.
func eachChannel(rows group.Reader, visit func(ln.ShortID), skipped func(first, last ln.ShortID, err error)) {
	for from := ln.ShortID(0); ; {
		began := from
		err := contain(func() {
			for alias := range channel.AliasesFrom(rows, from) {
				from = alias + 1
				visit(alias)
			}
		})
		if err == nil {
			return
		} else if from != began { // The damage may end with the last channel's own rows.
			continue
		}
		last := endOfDamage(rows, from)
		if skipped(from, last, err); last == math.MaxUint64 {
			return
		}
		from = last + 1
	}
}

// endOfDamage returns the last alias of a run from each of which a scan fails before it finds a channel.
func endOfDamage(rows group.Reader, bad ln.ShortID) ln.ShortID {
	fails := func(from ln.ShortID) bool {
		return contain(func() {
			for range channel.AliasesFrom(rows, from) {
				return
			}
		}) != nil
	}
	// The steps grow from the near end, since one long step could pass sound rows and land in other damage.
	step := ln.ShortID(1)
	for ; step <= math.MaxUint64-bad && step <= math.MaxInt64 && fails(bad+step); step *= 2 {
		bad += step
	}
	for ; step > 0; step /= 2 {
		if step <= math.MaxUint64-bad && fails(bad+step) {
			bad += step
		}
	}
	return bad
}

// readOnly is the Store of a watch. A write would find no method, and panic.
type readOnly struct {
	group.Reader
	writer
	// lostHistory is told when a channel's penalty history ends early. Its balance and its other HTLCs can still be punished.
	lostHistory func(alias ln.ShortID, err error)
}

type writer interface {
	Put(key, value []byte)
	Create(key, value []byte)
	Delete(key []byte)
}

func (r readOnly) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if !bytes.HasPrefix(prefix, []byte(keyspace.PenaltyHistory)) {
		r.Reader.Scan(prefix, from, visit)
		return
	}
	var err error
	defer func() {
		if err != nil {
			r.lostHistory(ln.ShortID(binary.BigEndian.Uint64(prefix[len(keyspace.PenaltyHistory):])), err)
		}
	}()
	defer codec.CatchUnreadable(&err)
	r.Reader.Scan(prefix, from, visit)
}
