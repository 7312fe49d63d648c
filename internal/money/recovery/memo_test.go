package recovery

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// An unexported field is not stored, so an eviction would silently reset a new one.
func TestAMemoAccountsForEveryUnstoredField(t *testing.T) {
	var unstored []string
	for _, of := range []reflect.Type{reflect.TypeFor[Guard](), reflect.TypeFor[Doubts](), reflect.TypeFor[Fork]()} {
		for field := range of.Fields() {
			if !field.IsExported() {
				unstored = append(unstored, field.Name)
			}
		}
	}
	require.Equal(t, []string{"trust", "witness", "mempool", "run"}, unstored, "add the new field to Memo, or keep such a channel in memory")
}
