package lnwire

import (
	"reflect"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

// held adds up the memory behind a value's slices, strings and pointers.
func held(v reflect.Value) (size int) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			size = int(v.Type().Elem().Size()) + held(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			size += held(v.Field(i))
		}
	case reflect.Slice:
		size = v.Cap() * int(v.Type().Elem().Size())
		for i := range v.Len() {
			size += held(v.Index(i))
		}
	case reflect.String:
		size = v.Len()
	}
	return size
}

func TestADecodedMessageHoldsAboutWhatItIsCountedFor(t *testing.T) {
	var many Extension
	for i := range uint64(15_000) {
		many.Extra = append(many.Extra, Record{Type: 1001 + 2*i})
	}
	for _, m := range []Message{
		&Init{Coordinator: true, Extension: many},
		&AskHeight{Extension: many},
		&ChannelUpdate{Extension: many},
		&DraftScripts{Scripts: make([][]byte, 15_000)},
		&ArrivalAnswer{Failures: make([][]byte, 15_000)},
		&TxSignatures{Witnesses: []wire.TxWitness{make(wire.TxWitness, 15_000)}},
		&TxSignatures{Witnesses: make([]wire.TxWitness, 15_000)},
	} {
		data := Encode(nil, m)
		decoded, size, err := DecodeSized(data)
		require.NoError(t, err)
		require.Less(t, held(reflect.ValueOf(decoded)), 2*size, "%v", m.Type())
		require.Equal(t, data, Encode(nil, decoded), "a signature may cover all of it")
	}
}

func TestListsThatWouldTakeMegabytesAreRefused(t *testing.T) {
	for _, m := range []Message{
		&DraftScripts{Scripts: make([][]byte, 30_000)},
		&ArrivalAnswer{Failures: make([][]byte, 30_000)},
		&TxSignatures{Witnesses: []wire.TxWitness{make(wire.TxWitness, 60_000)}},
		&TxSignatures{Witnesses: make([]wire.TxWitness, 20_000)},
	} {
		_, err := Decode(Encode(nil, m))
		require.ErrorContains(t, err, "too many items", "%v", m.Type())
	}
}
