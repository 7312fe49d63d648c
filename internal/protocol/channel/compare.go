package channel

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"harborlane.example/spliced/internal/base/codec"
)

// CompareWithStore returns an error unless a restart would find the channel as it is. That must hold
// after every Save. It is slow, and only tests and the simulator call it.
func (c *Channel) CompareWithStore() error {
	if err := c.compareWithStore(); err != nil {
		return fmt.Errorf("channel %v has not saved a change to %w", c.Alias, err)
	}
	return nil
}

func (c *Channel) compareWithStore() error {
	loaded := Decode(c.env, c.Alias)
	if live := c.Stored() && !c.Gone(); live != (loaded != nil) {
		return errors.New("its stage")
	} else if !live {
		return nil
	}
	var frozen, monitor []byte
	if r := c.resolver(); r != nil {
		frozen, monitor = codec.Marshal(r.frozen), r.monitor.State()
	}
	store, slow := c.env.Store, c.slowState
	if loaded.hasFeeRow {
		slow.setFeeRow(codec.Stored[slowState](store.Get(c.key(slowKind))).feeRow())
	}
	switch {
	case loaded.feeRow() != c.feeRow() || loaded.hasFeeRow != c.hasFeeRow:
		return errors.New("its allowance or its fee floor")
	case !bytes.Equal(store.Get(c.key(slowKind)), codec.Marshal(&slow)):
		return errors.New(describeChange(&c.slowState, &loaded.slowState))
	case !bytes.Equal(store.Get(c.key(spliceKind)), c.Splicer.Encode()):
		return errors.New("its splice")
	case loaded.Activity != c.Activity:
		return errors.New("its activity")
	case !bytes.Equal(store.Get(c.key(frozenKind)), frozen):
		return errors.New("its snapshot")
	case !bytes.Equal(store.Get(c.key(monitorKind)), monitor):
		return errors.New("its monitor")
	}
	return errors.Join(c.commits.Compare(&loaded.commits), compareResumed(c, loaded))
}

// compareResumed returns an error if an eviction would change how far a channel trusts its state.
func compareResumed(c, loaded *Channel) error {
	if !c.Due().Idle() {
		return nil
	}
	Resume(loaded, Suspend(c))
	was, is, run := &c.Guard, &loaded.Guard, c.env.Runs()
	if was.Freshness() != is.Freshness() || was.MayHaveForked() != is.MayHaveForked() || c.Doubts.Slept(run) != loaded.Doubts.Slept(run) {
		return errors.New("its recovery.Memo")
	}
	return nil
}

func describeChange(a, b *slowState) string {
	memory, stored := reflect.ValueOf(*a), reflect.ValueOf(*b)
	for field, value := range memory.Fields() {
		if field.IsExported() && !bytes.Equal(codec.Marshal(value.Interface()), codec.Marshal(stored.FieldByIndex(field.Index).Interface())) {
			return "its " + field.Name
		}
	}
	return "its slow state"
}
