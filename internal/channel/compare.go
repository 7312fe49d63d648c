package channel

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"harborlane.example/spliced/internal/codec"
)

// CompareWithStore returns an error unless the channel's records are just those that it would write
// afresh. That must hold after every Save, and fails where a change was not marked as unsaved. It is
// slow, and only tests and the simulator call it.
func (c *Channel) CompareWithStore() (err error) {
	prefix, want := aliasKey(livePrefix, c.Alias), c.records()
	c.env.Store.Scan(prefix, nil, func(key, value []byte) bool {
		name := string(key[len(prefix):])
		if !c.matches(name[0], value, want[name]) {
			err = fmt.Errorf("channel %v has not saved a change to %s", c.Alias, c.describeChange(name, value))
		}
		delete(want, name)
		return err == nil
	})
	if err == nil && len(want) > 0 {
		return fmt.Errorf("channel %v has not saved its records %q", c.Alias, slices.Sorted(maps.Keys(want)))
	}
	return err
}

// records encodes all that the channel stores, by the end of each key.
func (c *Channel) records() map[string][]byte {
	if !c.Stored() || c.Gone() {
		return nil
	}
	all := map[string][]byte{string(bookKind): codec.Marshal(&c.book)}
	if !c.Recovers() {
		signed := make(txidList, len(c.sigs))
		for i := range c.sigs {
			signed[i] = c.sigs[i].TxID
		}
		all[string(signedKind)], all[string(sigsKind)] = codec.Marshal(&signed), codec.Marshal(&c.sigs)
		all[string(roundKind)], all[string(pointsKind)] = codec.Marshal(&c.round), codec.Marshal(new(c.peerPoints()))
	}
	for i := range c.revocations.Slots {
		all[string([]byte{slotKind, byte(i)})] = codec.Marshal((*slotRecord)(&c.revocations.Slots[i]))
	}
	for _, h := range c.htlcs {
		all[string(h.key([]byte{htlcKind}))] = codec.Marshal(h)
	}
	if c.closer != nil {
		all[string(frozenKind)], all[string(closerKind)] = codec.Marshal(c.frozen), c.closer.State()
	}
	return all
}

// matches lets the store keep an onion that a restart would drop.
func (c *Channel) matches(kind byte, stored, want []byte) bool {
	if kind == htlcKind && len(stored) > len(want) {
		if h := codec.Stored[htlc](stored); h.addedBy(c.Acked.Cut) {
			h.onion = nil
			stored = codec.Marshal(h)
		}
	}
	return bytes.Equal(stored, want)
}

func (c *Channel) describeChange(name string, value []byte) string {
	if name[0] == bookKind {
		memory, stored := reflect.ValueOf(c.book), reflect.ValueOf(*codec.Stored[book](value))
		for i := range memory.NumField() {
			if !bytes.Equal(codec.Marshal(memory.Field(i).Interface()), codec.Marshal(stored.Field(i).Interface())) {
				return "its " + memory.Type().Field(i).Name
			}
		}
	}
	return fmt.Sprintf("its record %q", name)
}
