package migrate_test

import (
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
)

// fullRows returns a row of each type of format 6, with every field set.
func fullRows(t testing.TB) grouptest.Store {
	text, err := os.ReadFile("testdata/format6-rows.txt")
	require.NoError(t, err)
	rows := grouptest.Store{}
	for line := range strings.Lines(string(text)) {
		var key, value string
		if _, err := fmt.Sscanf(line, "%q %s", &key, &value); line[0] != '#' {
			require.NoError(t, err)
			rows[key], err = base64.StdEncoding.DecodeString(value)
			require.NoError(t, err)
		}
	}
	return rows
}

func migrated(t testing.TB, old grouptest.Store) grouptest.Store {
	rows := maps.Clone(old)
	require.NoError(t, migrate.Finish(rows))
	return rows
}

// checkReadable decodes every row, and every message in one, into its live type.
func checkReadable(t *testing.T, rows grouptest.Store) {
	const advice = "row %q: a field that was moved, dropped or given another type needs a call of reshape"
	for key, value := range rows {
		table := keyspace.TableOf([]byte(key))
		require.NotNil(t, table, "row %q is in no table, so a step must move or delete it", key)
		declared := table.Row([]byte(key))
		require.NotNil(t, declared, "row %q is of no declared kind", key)
		// A row of penalty history cannot be read without its key.
		if _, raw := declared.(keyspace.Bytes); raw || table.Prefix == keyspace.PenaltyHistory {
			continue
		}
		row := reflect.New(reflect.TypeOf(declared).Elem())
		assert.NoError(t, codec.Unmarshal(value, row.Interface()), advice, key)
		var messages [][]byte
		switch table.Prefix {
		case keyspace.Events:
			messages = append(messages, row.Interface().(*op.Event).Body)
		case keyspace.MailLetters:
			reflect.ValueOf(&messages).Elem().Set(row.Elem())
		}
		for _, message := range messages {
			_, err := codec.Unpack(message)
			assert.NoError(t, err, advice, key)
		}
	}
}

func TestEveryFieldOfFormat6HasAPlace(t *testing.T) {
	old := fullRows(t)
	require.Len(t, old, 112)
	checkReadable(t, migrated(t, old))
}

func TestFormat5sRowsBecomeThoseOfFormat6(t *testing.T) {
	old := fullRows(t)
	rows := migrated(t, old)
	for _, key := range []string{"Etp", "Eti", "Ee173"} {
		require.NotEqual(t, old[key], old[key+"-format5"])
		require.Equal(t, rows[key], rows[key+"-format5"])
	}
}

func TestARowThatCannotBeMigratedIsNamedAndKept(t *testing.T) {
	rows := grouptest.Store{"ws": []byte("\xa1\x67Receive\x01")}
	before := maps.Clone(rows)
	require.ErrorContains(t, migrate.Finish(rows), `"ws": wallet.state.Receive`)
	require.Equal(t, before, rows)
}

func TestRowsOfANewerVersionAreRefused(t *testing.T) {
	rows := grouptest.Store{keyspace.Version: codec.Marshal(map[int]int{1: 1000})}
	require.ErrorContains(t, migrate.Finish(rows), "at version 1000")
}

// FuzzOldRows requires a damaged row to be migrated or refused, without a panic.
func FuzzOldRows(f *testing.F) {
	old := fullRows(f)
	for key, value := range old {
		f.Add(key, value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if old[key] == nil || len(value) == 0 {
			t.Skip()
		}
		rows := grouptest.Store{key: value}
		err := migrate.Finish(rows)
		require.Equal(t, err == nil, rows[keyspace.Version] != nil)
	})
}
