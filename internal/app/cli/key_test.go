package cli

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEmptyKeyIsRefused(t *testing.T) {
	for _, args := range [][]string{{"keysend", "node", "1sat"}, {"withdraw", "address", "1sat"}} {
		var out bytes.Buffer
		require.Equal(t, exitFailed, Main(t.Context(), append(args, "--dir", t.TempDir(), "--key", ""), &out, &out))
		require.Contains(t, out.String(), "--key: is empty")
	}
}
