package migrate_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
)

// carried returns rows that hold a value in every way in which one can be stored. They are made from the live types,
// so the test fails if one of those changes without the migration.
func carried(t *testing.T, value string) grouptest.Store {
	row := func(prefix string) reflect.Value {
		return reflect.New(reflect.TypeOf(keyspace.TableOf([]byte(prefix)).Rows[0]).Elem())
	}
	message := func(name string) reflect.Value {
		for _, typ := range codec.Registered() {
			if typ.String() == name {
				return reflect.New(typ)
			}
		}
		require.FailNow(t, "no such message", name)
		return reflect.Value{}
	}
	const changedKey, otherKey = "c12345678b", "c12345678g"
	letter := append([]byte{1, 66}, value...) // message 322
	held, relayed, writes, bundle := row(keyspace.HeldLetters), message("mail.relayed"), message("move.writes"), row(keyspace.MailLetters)
	for _, v := range []reflect.Value{held, relayed} {
		v.Elem().FieldByName("Received").FieldByName("Letter").SetBytes(letter)
	}
	moved := writes.Elem().FieldByName("Rows")
	for _, pair := range [][2]string{{changedKey, value}, {changedKey, ""}, {otherKey, "old"}} {
		r := reflect.New(moved.Type().Elem()).Elem()
		r.FieldByName("Key").SetBytes([]byte(pair[0]))
		r.FieldByName("Value").SetBytes([]byte(pair[1]))
		moved.Set(reflect.Append(moved, r))
	}
	bundle.Elem().Set(reflect.ValueOf([][]byte{letter, codec.Pack(relayed.Interface()), codec.Pack(writes.Interface()), []byte("\x01\x43old")}))
	s := grouptest.Store{}
	for key, stored := range map[string][]byte{
		changedKey:           []byte(value),
		otherKey:             []byte("old"),
		keyspace.Events:      codec.Marshal(&op.Event{Body: letter}),
		keyspace.HeldLetters: codec.Marshal(held.Interface()),
		keyspace.MailLetters: codec.Marshal(bundle.Interface()),
	} {
		s.Put([]byte(key), stored)
	}
	return s
}

func TestALaterFormatFindsItsValuesWhereverTheyAreStored(t *testing.T) {
	up := func(value []byte) ([]byte, error) {
		return bytes.ReplaceAll(value, []byte("old"), []byte("the new form")), nil
	}
	rows := carried(t, "old")
	require.NoError(t, migrate.RewriteAs(rows, up, 'b', 322))
	require.Equal(t, carried(t, "the new form"), rows)
}
