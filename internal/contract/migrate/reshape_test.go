package migrate

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestFieldsAreEditedByPath(t *testing.T) {
	seven := cbor.RawMessage{7}
	f := fields{1: fields{2: seven}, 3: cbor.RawMessage(null)}
	f.move(path{1, 2}, path{4, 5})
	f.move(path{3, 1}, path{6, 1})
	require.Equal(t, fields{1: fields{}, 3: cbor.RawMessage(null), 4: fields{5: seven}}, f)
	require.Equal(t, 7, get[int](f, path{4, 5}))
	require.Zero(t, get[int](f, path{3, 1}))
}

func TestEveryReshapeNamesAnOldStruct(t *testing.T) {
	for name := range reshapes {
		require.NotNil(t, oldStructs()[name], name)
	}
}
