package config

import (
	"os"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

// A machine that is added during an upgrade may go back, and the last release refuses a key that it does not know.
// So a new key is written only if it is set.
func TestAMachinesSettingsHaveOnlyKeysOfTheLastRelease(t *testing.T) {
	listed, err := os.ReadFile("testdata/keys-0.6.0.txt")
	require.NoError(t, err)
	text, err := clustered().Text()
	require.NoError(t, err)
	var written map[string]any
	require.NoError(t, toml.Unmarshal(text, &written))
	require.NotEmpty(t, written)
	known := strings.Fields(string(listed))
	for name, value := range written {
		section, ok := value.(map[string]any)
		if !ok {
			require.Contains(t, known, name)
		}
		for key := range section {
			require.Contains(t, known, name+"."+key)
		}
	}
}
